ronde_add_module(crypto DEPENDS ronde_base OpenSSL::Crypto IPSec_MB)
