pkg_check_modules(OGG REQUIRED IMPORTED_TARGET ogg)
ronde_add_module(
  loadgen DEPENDS ronde_speech_stamp ronde_auth ronde_video_codec ronde_history ronde_signalling_client
                  ronde_sip ronde_webrtc Boost::json PkgConfig::OGG TEST_DEPENDS ronde_simulated_io)
