ronde_add_module(encoding DEPENDS ronde_audio ronde_forwarding ronde_relay ronde_video ronde_cluster
                                  spdlog::spdlog TEST_DEPENDS ronde_cluster_testing)
