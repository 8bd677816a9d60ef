ronde_add_module(media_threads DEPENDS ronde_platform ronde_webrtc TEST_DEPENDS ronde_bitstream
                                                                                ronde_launcher)
