pkg_check_modules(OGG REQUIRED IMPORTED_TARGET ogg)
ronde_add_module(playback DEPENDS ronde_audio ronde_crypto ronde_recording_model ronde_rtp ronde_video_codec
                                  PkgConfig::OGG TEST_DEPENDS ronde_platform)
