ronde_add_module(cli DEPENDS ronde_bench ronde_simulator ronde_checker ronde_planner ronde_demo
                             ronde_local_cluster ronde_transport_threads ronde_node)

add_executable(ronde main.cc)
target_link_libraries(ronde PRIVATE ronde_cli)
# Frames are freed on other threads than they were allocated on. Sanitizers bring their own allocator.
if(NOT RONDE_SANITIZERS)
  target_link_libraries(ronde PRIVATE mimalloc)
endif()
target_compile_definitions(ronde PRIVATE RONDE_VERSION="${PROJECT_VERSION}")

find_program(ESBUILD esbuild REQUIRED)
set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_sources CONFIGURE_DEPENDS ${web_directory}/*/*.ts ${web_directory}/*/*.css
     ${web_directory}/*/*.html ${web_directory}/sdk/src/*.ts)
set(bundle_files page.js dashboard.js dashboard.css report.js report.css)
list(TRANSFORM bundle_files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/bundle/)
add_custom_command(
  OUTPUT ${bundle_files}
  DEPENDS ${web_sources}
  WORKING_DIRECTORY ${web_directory}
  COMMAND
    ${ESBUILD} page/page.ts dashboard/dashboard.ts dashboard/dashboard.css report/report.ts report/report.css
    --bundle --format=esm --log-level=warning --entry-names=[name] --outdir=${CMAKE_CURRENT_BINARY_DIR}/bundle
  VERBATIM)
set_source_files_properties(
  web_files.cc
  PROPERTIES COMPILE_OPTIONS
             "-Wa,-I${web_directory},-I${CMAKE_CURRENT_BINARY_DIR},-I${PROJECT_SOURCE_DIR}/docs/integrate"
             OBJECT_DEPENDS
             "${web_sources};${bundle_files};${PROJECT_SOURCE_DIR}/docs/integrate/openapi.json")
