// The time that one node needs to list the first key after many deleted ones.

#include "bench_store.h"

namespace dodeca::bench {
namespace {

constexpr std::uint64_t kBatchSize = 4096;

Task<> delete_keys(BenchStore& bench, std::uint64_t key_count) {
  for (std::uint64_t number = 0; number < key_count;) {
    std::vector<TestWrite> writes;
    for (; number < key_count && writes.size() < kBatchSize; ++number) {
      WriteRecord& record =
          writes.emplace_back(bench.make_write(key_count + number, number, WriteState::kSaved))
              .record;
      record.blobs.clear();
      record.version = {record.version->tag,
                        true,
                        {.modification_time = record.version->attributes.modification_time}};
    }
    co_await bench.put_writes(std::move(writes));
  }
}

// Lists in steps, as a node does.
Task<> measure_listing(BenchStore& bench, std::string_view occasion,
                       const ObjectKey& expected_key) {
  constexpr int kKeysPerStep = 512;
  const double start_us = read_clock_us(CLOCK_MONOTONIC);
  VersionSummary last{.is_tombstone = true};
  while (last.is_tombstone) {
    last = co_await bench.store->run_lookups([&] {
      VersionSummary visited;
      int visit_count = 0;
      get_value(bench.store->scan_version_summaries(
          expected_key.bucket, KeyKind::kObject, last.index_name,
          [&](GroupId /*group*/, VersionSummary&& version) {
            visited = std::move(version);
            return visited.is_tombstone && ++visit_count < kKeysPerStep;
          }));
      return visited;
    });
  }
  DODECA_CHECK(last.index_name == expected_key.name);
  fmt::print("first key after {} deleted ones, {:<24}{:>10.1f} ms\n", bench.options.write_count,
             occasion, (read_clock_us(CLOCK_MONOTONIC) - start_us) / 1e3);
}

Task<> run_phases(BenchStore& bench) {
  const std::uint64_t key_count = bench.options.write_count;
  co_await bench.fill_range(0, key_count);
  TestWrite last_write = bench.make_write(2 * key_count, key_count, WriteState::kCommitted);
  last_write.record.key.name = "z";
  co_await bench.put_writes({last_write});
  co_await delete_keys(bench, key_count);
  co_await measure_listing(bench, "at once", last_write.record.key);
  for (const int seconds : {1, 2, 3}) {
    co_await bench.runtime->sleep_for(1s);
    co_await measure_listing(bench, fmt::format("{} s later", seconds), last_write.record.key);
  }
}

}  // namespace

void run_deleted_keys_benchmark(const BenchOptions& options) {
  BenchStore bench(options);
  bench.runtime->run_task(run_phases(bench));
}

}  // namespace dodeca::bench
