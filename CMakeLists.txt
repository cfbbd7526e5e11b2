cmake_minimum_required(VERSION 3.25)
project(dodeca VERSION 0.1.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  message(FATAL_ERROR "Dodeca requires clang: g++ 12 miscompiles temporaries in co_await expressions")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -fno-omit-frame-pointer")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld-19)

set(DODECA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")
if(DODECA_SANITIZERS)
  add_compile_options(-fsanitize=${DODECA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${DODECA_SANITIZERS})
endif()

find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

# Defines the library dodeca_NAME from src/NAME; the other arguments are its dependencies. The
# include path of a module contains only itself and its dependencies, which enforces the layering.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(NOT sources)
    add_library(dodeca_${name} INTERFACE)
    set(scope INTERFACE)
  else()
    add_library(dodeca_${name} STATIC ${sources})
    set(scope PUBLIC)
  endif()
  set(include_directory ${CMAKE_BINARY_DIR}/src/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_SOURCE_DIR}/src/${name} ${include_directory}/${name} SYMBOLIC)
  target_include_directories(dodeca_${name} ${scope} ${include_directory})
  target_link_libraries(dodeca_${name} ${scope} ${ARGN})
endfunction()

# A node that shares its cores starts each wake-up with cold CPU caches, and every further mapping
# of code costs it page walks (journal/message-batching.md).
if(DODECA_SANITIZERS)
  set(rocksdb_libraries rocksdb)
else()
  set(rocksdb_libraries librocksdb.a snappy z bz2 lz4 zstd)
endif()

add_module(common fmt::fmt Boost::headers OpenSSL::Crypto)
set_source_files_properties(src/common/version.cc PROPERTIES
                            COMPILE_DEFINITIONS DODECA_VERSION="${PROJECT_VERSION}")
add_module(runtime dodeca_common OpenSSL::SSL Threads::Threads ${rocksdb_libraries})
add_module(rpc dodeca_runtime)
add_module(http dodeca_runtime)
add_module(codec dodeca_common isal)
add_module(map dodeca_common)
add_module(raft dodeca_rpc dodeca_codec)
add_module(store dodeca_runtime dodeca_codec)
add_module(client dodeca_rpc dodeca_map dodeca_codec)
add_module(node dodeca_client dodeca_store)
add_module(monitor dodeca_raft dodeca_client dodeca_http)
add_module(s3 dodeca_client dodeca_http pugixml)
add_module(cli dodeca_monitor dodeca_node dodeca_s3)

if(EXISTS ${CMAKE_SOURCE_DIR}/src/cli/main.cc)
  add_executable(dodeca src/cli/main.cc)
  target_link_libraries(dodeca PRIVATE dodeca_cli)
  target_link_options(dodeca PRIVATE LINKER:--as-needed LINKER:-z,now)
  if(NOT DODECA_SANITIZERS)  # A sanitizer replaces the allocator itself.
    target_link_libraries(dodeca PRIVATE libjemalloc_pic.a)
    # With this alignment, the kernel can map the code with huge pages.
    target_link_options(dodeca PRIVATE LINKER:-z,max-page-size=0x200000 LINKER:-z,separate-code)
  endif()
endif()

function(add_benchmark name directory library)
  file(GLOB sources CONFIGURE_DEPENDS bench/${directory}/*.cc)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${library})
  if(NOT DODECA_SANITIZERS)
    target_link_libraries(${name} PRIVATE jemalloc)
  endif()
endfunction()

add_benchmark(store_bench store dodeca_store)
add_benchmark(stand_in_nodes stand_in_nodes dodeca_cli)

add_subdirectory(packaging)

enable_testing()
add_subdirectory(tests)
