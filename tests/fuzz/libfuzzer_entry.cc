// Usage: DODECA_FUZZ_TARGET=NAME fuzzer [LIBFUZZER FLAG]... CORPUS_DIRECTORY|INPUT_FILE
// The seeds are written to the corpus directory. Without the variable, it lists the targets.

#include <filesystem>
#include <fstream>

#include "common/log.h"
#include "fuzz/fuzz_target.h"

namespace {

dodeca::fuzz::FuzzTarget selected_target{};

void write_seeds(const std::filesystem::path& directory) {
  int index = 0;
  for (const std::string& seed : selected_target.make_seeds()) {
    std::ofstream(directory / fmt::format("seed-{}", index++), std::ios::binary) << seed;
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  const char* name = std::getenv("DODECA_FUZZ_TARGET");
  for (const dodeca::fuzz::FuzzTarget& target : dodeca::fuzz::make_all_targets()) {
    if (name == nullptr) {
      fmt::print("{}\n", target.name);
    } else if (std::string_view(name) == target.name) {
      selected_target = target;
    }
  }
  if (name == nullptr) std::exit(0);
  if (selected_target.name == nullptr) {
    fmt::print(stderr, "unknown DODECA_FUZZ_TARGET={}\n", name);
    std::exit(2);
  }
  dodeca::set_log_level(dodeca::LogLevel::kError);
  const std::filesystem::path path = (*arguments)[*argument_count - 1];
  if (std::filesystem::is_directory(path)) write_seeds(path);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  selected_target.run_input({data, size});
  return 0;
}
