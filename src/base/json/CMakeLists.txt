ronde_add_module(json DEPENDS ronde_base Boost::json)
