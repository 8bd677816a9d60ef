ronde_add_module(edge DEPENDS ronde_audio ronde_signalling ronde_forwarding ronde_webrtc ronde_auth
                              ronde_bitstream TEST_DEPENDS ronde_cluster_testing)
