# A project of its own, which `build` configures: mediasoup's worker with upstream's release options.
cmake_minimum_required(VERSION 3.25)
# libsrtp needs the top-level project to have a version.
project(mediasoup_worker VERSION 1 LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 20)
add_compile_options(-w)

set(ENABLE_OPENSSL ON CACHE BOOL "libsrtp's cryptography backend")
add_subdirectory(${DOWNLOAD_DIRECTORY}/libsrtp libsrtp EXCLUDE_FROM_ALL)

set(worker_directory ${DOWNLOAD_DIRECTORY}/node_modules/mediasoup/worker)
file(GLOB_RECURSE schemas RELATIVE ${worker_directory}/fbs ${worker_directory}/fbs/*.fbs)
foreach(schema IN LISTS schemas)
  get_filename_component(schema_directory FBS/${schema} DIRECTORY)
  string(REPLACE .fbs .h header FBS/${schema})
  list(APPEND headers ${header})
  add_custom_command(
    OUTPUT ${header} COMMENT "Generating ${header}" VERBATIM
    COMMAND sh -c "flatc --cpp --cpp-field-case-style lower --reflect-names --scoped-enums --keep-prefix \
--filename-suffix '' -o ${schema_directory} ${worker_directory}/fbs/${schema}")
endforeach()

find_package(OpenSSL 3.5 REQUIRED)
find_library(UV_LIBRARY uv REQUIRED)
find_library(FLATBUFFERS_LIBRARY flatbuffers REQUIRED)
file(GLOB_RECURSE sources ${worker_directory}/src/*.cpp)
add_executable(mediasoup-worker ${sources} ${headers})
target_compile_definitions(mediasoup-worker PRIVATE MS_EXECUTABLE MS_LITTLE_ENDIAN
                                                    FLATBUFFERS_LOCALE_INDEPENDENT=1)
target_include_directories(mediasoup-worker BEFORE PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR}
                                                           ${worker_directory}/include)
target_link_libraries(mediasoup-worker PRIVATE srtp2 OpenSSL::SSL ${UV_LIBRARY} ${FLATBUFFERS_LIBRARY})
