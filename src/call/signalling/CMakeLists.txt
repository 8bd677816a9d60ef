ronde_add_module(signalling DEPENDS ronde_auth ronde_call_protocol Boost::json)
