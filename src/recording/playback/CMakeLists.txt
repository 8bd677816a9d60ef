ronde_add_module(playback DEPENDS ronde_audio ronde_recording_model ronde_rtp ronde_video_codec
                 TEST_DEPENDS ronde_platform)
