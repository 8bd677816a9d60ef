ronde_add_module(call_state DEPENDS ronde_call_protocol ronde_cells ronde_recording_catalog
                 TEST_DEPENDS ronde_fake_cluster)
