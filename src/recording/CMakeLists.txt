ronde_add_module(recording DEPENDS ronde_cluster ronde_media spdlog::spdlog
                 TEST_DEPENDS ronde_cluster_testing)
