ronde_add_module(recording_model DEPENDS ronde_media_model ronde_audio ronde_membership
                 TEST_DEPENDS ronde_fake_cluster)
