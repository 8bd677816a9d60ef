ronde_add_module(checker DEPENDS ronde_history Boost::json)
