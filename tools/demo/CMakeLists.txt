ronde_add_module(demo DEPENDS ronde_signalling_client ronde_webrtc ronde_video_codec opus spdlog::spdlog)
