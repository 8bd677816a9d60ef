ronde_add_module(auth DEPENDS ronde_config ronde_crypto Boost::json OpenSSL::Crypto)
