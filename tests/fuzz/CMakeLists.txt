file(GLOB target_sources CONFIGURE_DEPENDS *_targets.cc)
add_library(dodeca_fuzz_targets STATIC fuzz_target.cc ${target_sources}
            ../simulation/cluster/harness/simulated_cluster.cc ../unit/s3/gateway_fixture.cc
            ../unit/s3/memory_backend.cc)
target_link_libraries(dodeca_fuzz_targets PUBLIC dodeca_monitor dodeca_node dodeca_config
                      dodeca_test_support)

add_executable(fuzz_test fuzz_test.cc)
target_link_libraries(fuzz_test PRIVATE dodeca_fuzz_targets GTest::gtest_main)
discover_tests(fuzz_test)

# Every preset compiles the entry points. Only an instrumented build can link them.
add_library(dodeca_fuzzer_entry OBJECT libfuzzer_entry.cc)
target_link_libraries(dodeca_fuzzer_entry PUBLIC dodeca_fuzz_targets)
if(DODECA_SANITIZERS MATCHES "fuzzer-no-link")
  add_executable(fuzzer)
  target_link_libraries(fuzzer PRIVATE dodeca_fuzzer_entry)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
endif()
