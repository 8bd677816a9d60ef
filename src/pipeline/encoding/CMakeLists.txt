ronde_add_module(encoding DEPENDS ronde_audio ronde_forwarding ronde_policy ronde_relay ronde_video_codec
                                  ronde_membership spdlog::spdlog TEST_DEPENDS ronde_fake_cluster)
