ronde_add_module(cli DEPENDS ronde_launcher ronde_node)

if(EXISTS ${PROJECT_SOURCE_DIR}/src/node/CMakeLists.txt)
  add_executable(ronde main.cc)
  target_link_libraries(ronde PRIVATE ronde_cli)
  target_compile_definitions(ronde PRIVATE RONDE_VERSION="${PROJECT_VERSION}")
endif()
