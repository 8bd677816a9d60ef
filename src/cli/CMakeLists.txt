ronde_add_module(cli DEPENDS ronde_bench ronde_simulator ronde_checker ronde_demo ronde_launcher
                             ronde_media_threads ronde_node)

add_executable(ronde main.cc)
target_link_libraries(ronde PRIVATE ronde_cli)
# Frames are freed on other threads than they were allocated on. Sanitizers bring their own allocator.
if(NOT RONDE_SANITIZERS)
  target_link_libraries(ronde PRIVATE mimalloc)
endif()
target_compile_definitions(ronde PRIVATE RONDE_VERSION="${PROJECT_VERSION}")

find_program(ESBUILD esbuild REQUIRED)
set(web_directory ${PROJECT_SOURCE_DIR}/web/page)
file(GLOB page_sources CONFIGURE_DEPENDS ${web_directory}/*.ts ${PROJECT_SOURCE_DIR}/web/sdk/src/*.ts)
add_custom_command(
  OUTPUT page.js DEPENDS ${page_sources} COMMAND ${ESBUILD} ${web_directory}/page.ts --bundle --format=esm
                                                 --log-level=warning --outfile=page.js)
set_source_files_properties(
  web_files.cc
  PROPERTIES
    COMPILE_OPTIONS "-Wa,-I${web_directory},-I${CMAKE_CURRENT_BINARY_DIR},-I${PROJECT_SOURCE_DIR}/docs"
    OBJECT_DEPENDS
    "${web_directory}/index.html;${web_directory}/page.css;${CMAKE_CURRENT_BINARY_DIR}/page.js;${PROJECT_SOURCE_DIR}/docs/openapi.json"
)
