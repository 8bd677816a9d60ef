ronde_add_module(call DEPENDS ronde_cluster ronde_policy)
