ronde_add_module(call_protocol DEPENDS ronde_recording_model ronde_cells ronde_policy
                 TEST_DEPENDS ronde_fake_cluster)
