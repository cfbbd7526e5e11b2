#pragma once

// A store on a real disk, with a reproducible sequence of small writes.

#include <filesystem>

#include "runtime/linux/linux_runtime.h"
#include "store/store.h"

namespace dodeca::bench {

inline constexpr std::uint32_t kShardCount = 200;

struct BenchOptions {
  std::filesystem::path directory;
  std::uint64_t write_count = 0;
  std::uint64_t capacity_bytes = 0;
  std::size_t block_size = 0;
  FeatureVersion format_version = kLatestFeatureVersion;
};

// Ends the process on an error.
template <class T>
T get_value(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "store_bench: {}\n", result.error().message);
    std::_Exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// The ids of consecutive numbers are as far apart as the writes of one node at the design peak.
WriteId make_write_id(std::uint64_t number);
// The name has 40 bytes, with 64 random bits and the number.
ObjectKey make_object_key(std::uint64_t key_number);
ShardId get_shard(std::uint64_t key_number);

struct TestWrite {
  ShardId shard;
  WriteRecord record;
  std::vector<Block> blocks;
};

class BenchStore {
 public:
  // Formats the directory if it is empty.
  explicit BenchStore(BenchOptions options);

  // Returns the write without its block. A higher `number` gives a higher version.
  TestWrite make_write(std::uint64_t number, std::uint64_t key_number, WriteState state) const;
  Block make_block(const WriteId& id) const;
  // Stores the writes concurrently.
  Task<> put_writes(std::vector<TestWrite> writes);
  // Stages and commits the writes [first, end), each with its block and the key of the same number.
  Task<> fill_range(std::uint64_t first, std::uint64_t end);
  // Reads the highest version of `key` and its block, and checks that it is `expected_id`.
  Task<> read_object(ShardId shard, const ObjectKey& key, WriteId expected_id);

  const BenchOptions options;
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  const std::unique_ptr<Directory> directory;
  std::unique_ptr<Store> store;

 private:
  Task<> put_write(TestWrite write);
};

double read_clock_us(clockid_t clock);
double get_peak_memory_mib();

void run_deleted_keys_benchmark(const BenchOptions& options);
void run_cpu_benchmark(const BenchOptions& options);
// `fill_rate` is in pieces/s, and 0 for no limit.
void run_scale_benchmark(const BenchOptions& options, std::uint64_t fill_rate);

}  // namespace dodeca::bench
