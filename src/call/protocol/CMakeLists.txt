ronde_add_module(call_protocol DEPENDS ronde_recording_model ronde_membership ronde_policy
                 TEST_DEPENDS ronde_fake_cluster)
