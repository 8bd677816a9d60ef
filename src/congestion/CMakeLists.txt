ronde_add_module(congestion DEPENDS ronde_base)
