add_executable(call_state_benchmark call_state_benchmark.cc call_traffic.cc control_hosts.cc)
target_link_libraries(call_state_benchmark PRIVATE ronde_checker ronde_local_cluster ronde_metadata)
target_compile_definitions(call_state_benchmark
                           PRIVATE RONDE_EXECUTABLE="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ronde")
add_dependencies(call_state_benchmark ronde)
