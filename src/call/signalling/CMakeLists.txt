ronde_add_module(signalling DEPENDS ronde_auth ronde_edge Boost::json)
