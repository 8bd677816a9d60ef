ronde_add_module(demo DEPENDS ronde_loadgen ronde_video_codec opus spdlog::spdlog)
