find_package(CURL REQUIRED)
ronde_add_module(platform DEPENDS ronde_io ronde_auth ronde_config Boost::json Boost::url OpenSSL::SSL
                                  CURL::libcurl nghttp2)
