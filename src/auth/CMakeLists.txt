ronde_add_module(auth DEPENDS ronde_config Boost::json OpenSSL::Crypto)
