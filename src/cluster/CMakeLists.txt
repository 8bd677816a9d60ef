ronde_add_module(cluster DEPENDS ronde_peer)
