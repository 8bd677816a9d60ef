ronde_add_module(launcher DEPENDS ronde_platform Boost::url)
