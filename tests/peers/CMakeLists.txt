# The programs of scripts/compare_peers.
add_executable(peer_load peer_load.cc load_client.cc)
target_link_libraries(peer_load PRIVATE ronde_local_cluster ronde_loadgen)
add_executable(bare_forwarder bare_forwarder.cc)
target_link_libraries(bare_forwarder PRIVATE ronde_loadgen ronde_platform)
