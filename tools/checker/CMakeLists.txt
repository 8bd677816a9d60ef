ronde_add_module(checker DEPENDS ronde_history ronde_signalling_client Boost::json spdlog::spdlog)
