ronde_add_module(workload DEPENDS ronde_media)
