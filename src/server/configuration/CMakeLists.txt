ronde_add_module(configuration DEPENDS ronde_node ronde_platform Boost::url)
