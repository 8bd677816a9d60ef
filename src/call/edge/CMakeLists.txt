ronde_add_module(edge DEPENDS ronde_overload ronde_audio ronde_encoding ronde_call_protocol ronde_forwarding
                              ronde_webrtc ronde_auth ronde_stamp TEST_DEPENDS ronde_fake_cluster)
