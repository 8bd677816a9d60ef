ronde_add_module(webrtc DEPENDS ronde_congestion ronde_ice ronde_rtp ronde_sdp ronde_srtp OpenSSL::SSL
                 TEST_DEPENDS ronde_stamp ronde_simulated_io)
