file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(real_cluster_test ${sources})
target_link_libraries(
  real_cluster_test PRIVATE ronde_bench ronde_checker ronde_demo ronde_local_cluster ronde_metadata
                            ronde_metadata_checker GTest::gmock GTest::gtest_main)
target_include_directories(real_cluster_test PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(real_cluster_test
                           PRIVATE RONDE_EXECUTABLE="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ronde")
set_source_files_properties(control_host_replacement_test.cc
                            PROPERTIES COMPILE_DEFINITIONS RONDE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
gtest_discover_tests(real_cluster_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS cluster
                                                                                               RUN_SERIAL ON)
add_dependencies(real_cluster_test ronde)
