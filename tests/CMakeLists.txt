find_package(GTest REQUIRED)
include(GoogleTest)

# The simulated runtime and the fixtures that the unit tests and the simulations share.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cc)
add_library(dodeca_test_support INTERFACE)
target_include_directories(dodeca_test_support INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(dodeca_test_support INTERFACE dodeca_runtime GTest::gmock)
if(support_sources)
  add_library(dodeca_simulated_runtime STATIC ${support_sources})
  target_include_directories(dodeca_simulated_runtime PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(dodeca_simulated_runtime PUBLIC dodeca_runtime)
  target_link_libraries(dodeca_test_support INTERFACE dodeca_simulated_runtime)
endif()

# The timeouts only end hangs. ctest starts the tests of the highest cost first.
function(discover_tests name)
  set(cost 1)
  if(name MATCHES _simulation$)
    set(cost 100)
  endif()
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300
                       PROPERTIES TIMEOUT 2700 COST ${cost} LABELS ${name})
endfunction()

# Builds the sources in `directory` as the GoogleTest executable `name`.
function(add_test_directory name directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${name} ${sources})
    target_link_libraries(${name} PRIVATE ${ARGN} dodeca_test_support GTest::gtest_main)
    discover_tests(${name})
  endif()
endfunction()

# A unit test takes longer to optimize than to run. The simulations do not.
file(GLOB_RECURSE unit_test_sources CONFIGURE_DEPENDS unit/*_test.cc)
set_source_files_properties(${unit_test_sources} PROPERTIES COMPILE_OPTIONS -O0)

foreach(module common runtime rpc codec record map bucket raft store cluster object node monitor s3 cli)
  add_test_directory(${module}_test unit/${module} dodeca_${module})
endforeach()
add_test_directory(compatibility_test unit/compatibility dodeca_monitor dodeca_node dodeca_object)
target_compile_definitions(compatibility_test PRIVATE
                           DODECA_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")
add_test_directory(raft_simulation simulation/raft dodeca_raft)
add_test_directory(cluster_simulation simulation/cluster dodeca_monitor dodeca_node dodeca_object)
add_test_directory(week_simulation simulation/week dodeca_monitor)

target_link_libraries(object_test PRIVATE dodeca_node)  # Its fake node scans like a real one.
add_dependencies(cli_test dodeca)  # The tests of `dodeca local` run the executable.
if(NOT DODECA_SANITIZERS)
  target_link_libraries(cluster_simulation PRIVATE jemalloc)
endif()
add_subdirectory(fuzz)
