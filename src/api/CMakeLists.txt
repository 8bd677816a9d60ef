ronde_add_module(api DEPENDS ronde_auth ronde_io Boost::json Boost::url)
