ronde_add_module(controller DEPENDS ronde_overload ronde_call_state ronde_recording_service ronde_encoding
                 TEST_DEPENDS ronde_fake_cluster)
