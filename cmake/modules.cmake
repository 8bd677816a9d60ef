include(GoogleTest)

# Builds the current directory as the library ronde_<name>, and its *_test.cc files as <name>_test.
# Files named *_test_support.cc are linked into the test only.
#   DEPENDS       libraries that the module links
#   TEST_DEPENDS  additional libraries that its tests link
function(ronde_add_module name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test(_support)?\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_test_support|/main)\\.cc$")

  add_library(ronde_${name} STATIC ${sources})
  target_include_directories(ronde_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(ronde_${name} PUBLIC ${ARG_DEPENDS})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ronde_${name} ${ARG_TEST_DEPENDS} GTest::gmock
                                               GTest::gtest_main rapidcheck)
    target_compile_definitions(${name}_test PRIVATE RONDE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES LABELS unit ENVIRONMENT RC_PARAMS=seed=1)
  endif()
endfunction()
