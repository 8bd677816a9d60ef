ronde_add_module(relay DEPENDS ronde_io ronde_media ronde_cluster)
