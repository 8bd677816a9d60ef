ronde_add_module(transport_threads DEPENDS ronde_platform ronde_webrtc TEST_DEPENDS ronde_stamp
                                                                                    ronde_local_cluster)
