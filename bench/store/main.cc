#include <CLI/CLI.hpp>

#include "bench_store.h"

namespace dodeca::bench {
namespace {

CLI::App* add_benchmark(CLI::App& root, const std::string& name, const std::string& summary,
                        BenchOptions& options) {
  CLI::App* app = root.add_subcommand(name, summary);
  app->option_defaults()->always_capture_default();
  app->add_option("--pieces", options.write_count, "Number of pieces")
      ->check(CLI::Range(10'000, 1'000'000'000));
  app->add_option("--block-size", options.block_size, "Bytes of one piece")
      ->check(CLI::Range(std::size_t{1}, kMaxBlockSize));
  app->add_option("--capacity", options.capacity_bytes, "The store's quota, such as 4GiB")
      ->transform(CLI::AsSizeValue(false));
  app->add_option("--format-version", options.format_version, "The store's format")
      ->check(CLI::Range(kMinServedFeatureVersion, kLatestFeatureVersion));
  return app;
}

std::filesystem::path create_scratch_directory() {
  std::string path = "/var/tmp/dodeca-store-bench-XXXXXX";
  DODECA_CHECK(mkdtemp(path.data()) != nullptr);
  return path;
}

int run_command(int argument_count, char** arguments) {
  CLI::App root("Benchmarks of one node's store, with real syncs in a directory under /var/tmp");
  root.require_subcommand(1);
  BenchOptions cpu_options{.write_count = 40'000, .capacity_bytes = 1 << 30, .block_size = 512};
  BenchOptions scale_options{
      .write_count = 2'000'000, .capacity_bytes = 16ULL << 40, .block_size = 16};
  BenchOptions deletion_options{
      .write_count = 600'000, .capacity_bytes = 16ULL << 40, .block_size = 16};
  std::uint64_t fill_rate = 0;
  const CLI::App* cpu = add_benchmark(root, "store", "CPU per small write and read", cpu_options);
  CLI::App* scale =
      add_benchmark(root, "node-scale", "Memory, restart and reconciliation time", scale_options);
  scale->add_option("--directory", scale_options.directory, "Keep the store here, and reuse it")
      ->check(CLI::ExistingDirectory);
  scale->add_option("--fill-rate", fill_rate, "Pieces/s, or 0 for no limit")
      ->check(CLI::Range(0, 100'000'000));
  add_benchmark(root, "deleted-keys", "Listing time after deletes", deletion_options);
  CLI11_PARSE(root, argument_count, arguments);

  BenchOptions& options = cpu->parsed()     ? cpu_options
                          : scale->parsed() ? scale_options
                                            : deletion_options;
  const bool uses_scratch_directory = options.directory.empty();
  if (uses_scratch_directory) options.directory = create_scratch_directory();
  if (cpu->parsed()) {
    run_cpu_benchmark(options);
  } else if (scale->parsed()) {
    run_scale_benchmark(options, fill_rate);
  } else {
    run_deleted_keys_benchmark(options);
  }
  if (uses_scratch_directory) std::filesystem::remove_all(options.directory);
  return 0;
}

}  // namespace
}  // namespace dodeca::bench

int main(int argument_count, char** arguments) {
  return dodeca::bench::run_command(argument_count, arguments);
}
