ronde_add_module(playback DEPENDS ronde_recording ronde_rtp ronde_video TEST_DEPENDS ronde_audio
                                                                                     ronde_platform)
