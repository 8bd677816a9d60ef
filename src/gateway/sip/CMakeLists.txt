ronde_add_module(sip_gateway DEPENDS ronde_api ronde_call_home ronde_edge ronde_sip ronde_video_codec
                 TEST_DEPENDS ronde_fake_cluster)
