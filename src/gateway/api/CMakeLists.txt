ronde_add_module(
  api DEPENDS ronde_auth ronde_controller ronde_io ronde_json ronde_playback ronde_recording_service
              ronde_tenants Boost::json Boost::url TEST_DEPENDS ronde_fake_cluster)
