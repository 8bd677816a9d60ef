ronde_add_module(signalling DEPENDS ronde_call Boost::json)
