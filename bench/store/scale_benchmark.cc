// The memory, restart time and reconciliation time of one large store. Each phase is a process.

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "bench_store.h"

namespace dodeca::bench {
namespace {

constexpr std::uint64_t kFillStepSize = 4096;
constexpr std::uint64_t kMissedWriteCount = 10'000;
constexpr std::uint64_t kReaderCount = 16;
constexpr std::uint64_t kReadCount = 16'000;
// Just below the number of records that causes an index flush, so the replay is the longest.
constexpr std::uint64_t kUnflushedWriteCount = 24'500;  // Each has two records.
constexpr std::size_t kPageSize = 1024;

class Stopwatch {
 public:
  void print_elapsed(std::string_view name) const {
    fmt::print("{:<52}{:>10.1f} ms\n", name, (read_clock_us(CLOCK_MONOTONIC) - start_us_) / 1e3);
  }

 private:
  double start_us_ = read_clock_us(CLOCK_MONOTONIC);
};

void print_peak_memory(std::string_view phase) {
  fmt::print("{:<52}{:>10.0f} MiB\n", fmt::format("peak memory, {}", phase), get_peak_memory_mib());
}

// The writes are numbered without gaps, so this is also the next number.
std::uint64_t count_writes(const Store& store) {
  std::uint64_t count = 0;
  for (const ShardId shard : store.list_shards())
    count += store.find_shard(shard.group)->write_count;
  return count;
}

Task<> read_numbered_object(BenchStore& bench, std::uint64_t number) {
  co_await bench.read_object(get_shard(number), make_object_key(number), make_write_id(number));
}

// Descends to the leaves from `first_id` on and reads their records, as a sync does on both sides.
std::uint64_t read_newer_records(Store& store, ShardId shard, SummaryRange range,
                                 WriteId first_id) {
  std::uint64_t count = 0;
  if (range.level == kLeafLevel) {
    const WriteId leaf_start{range.prefix << kSummaryShifts.back(), 0};
    for (const WriteSummary& write :
         get_value(store.list_leaf_writes(shard, leaf_start, kPageSize))) {
      if (write.id >= first_id) count += get_value(store.find_write(shard, write.id)).has_value();
    }
    return count;
  }
  for (const RangeSummary& child : get_value(store.list_child_summaries(shard, range))) {
    if (child.range < get_summary_range(first_id, child.range.level)) continue;
    count += read_newer_records(store, shard, child.range, first_id);
  }
  return count;
}

// Also checks that no write is incomplete, as a barrier does.
void reconcile_last_writes(Store& store, std::uint64_t count) {
  const WriteId first_id = make_write_id(count_writes(store) - count);
  for (const ShardId shard : store.list_shards()) {
    count -= read_newer_records(store, shard, {}, first_id);
    DODECA_CHECK(get_value(store.list_incomplete_writes(shard, {}, kPageSize)).empty());
  }
  DODECA_CHECK(count == 0);
}

Task<> repair_write(BenchStore& bench, ShardId shard, WriteId id) {
  const BlobReference blob = get_value(bench.store->find_write(shard, id))->record.blobs.at(0);
  DODECA_CHECK(get_value(bench.store->find_missing_rows(shard, blob)).size() == 1);
  get_value(co_await bench.store->put_blocks(shard, id, {bench.make_block(id)},
                                             {make_background_write(), 1, true}));
}

Task<> catch_up(BenchStore& bench) {
  const std::uint64_t first = count_writes(*bench.store);
  std::vector<TestWrite> records;
  for (std::uint64_t number = first; number < first + kMissedWriteCount; ++number) {
    records.push_back(bench.make_write(number, number, WriteState::kCommitted));
  }
  co_await bench.put_writes(std::move(records));
  TaskScope repairs;
  for (const ShardId shard : bench.store->list_shards()) {
    for (const WriteId& id : get_value(bench.store->list_incomplete_writes(shard, {}, kPageSize))) {
      repairs.spawn(repair_write(bench, shard, id));
    }
  }
  co_await repairs.join_all();
}

Task<> run_reader(BenchStore& bench, std::uint64_t write_count) {
  for (std::uint64_t index = 0; index < kReadCount / kReaderCount; ++index) {
    co_await read_numbered_object(bench, bench.runtime->generate_random() % write_count);
  }
}

Task<> measure_reads(BenchStore& bench) {
  const Stopwatch stopwatch;
  TaskScope readers;
  for (std::uint64_t index = 0; index < kReaderCount; ++index) {
    readers.spawn(run_reader(bench, count_writes(*bench.store)));
  }
  co_await readers.join_all();
  stopwatch.print_elapsed(fmt::format("{} uniform reads, {} at a time", kReadCount, kReaderCount));
}

Task<> measure_operations(BenchStore& bench) {
  Stopwatch stopwatch;
  reconcile_last_writes(*bench.store, kMissedWriteCount);
  stopwatch.print_elapsed(fmt::format("sync of {} missed writes", kMissedWriteCount));
  stopwatch = {};
  co_await catch_up(bench);
  stopwatch.print_elapsed(fmt::format("catch-up of {} missed writes", kMissedWriteCount));
  stopwatch = {};
  reconcile_last_writes(*bench.store, kShardCount);
  stopwatch.print_elapsed(fmt::format("barrier with {} writes in flight", kShardCount));
  co_await measure_reads(bench);
  print_peak_memory("serving");

  get_value(co_await bench.store->flush_index());
  const std::uint64_t write_count = count_writes(*bench.store);
  co_await bench.fill_range(write_count, write_count + kUnflushedWriteCount);
}

Task<> fill_store(BenchStore& bench, std::uint64_t fill_rate) {
  const Stopwatch stopwatch;
  const std::uint64_t first = count_writes(*bench.store);
  std::uint64_t count = first;
  while (count < bench.options.write_count) {
    const TimePoint start_time = bench.runtime->get_time();
    const std::uint64_t end = std::min(count + kFillStepSize, bench.options.write_count);
    co_await bench.fill_range(std::exchange(count, end), end);
    if (fill_rate == 0) continue;
    co_await bench.runtime->sleep_until(start_time + Duration(1s) * kFillStepSize / fill_rate);
  }
  stopwatch.print_elapsed(fmt::format("fill from {} to {} pieces", first, count));
  print_peak_memory("filling");
  get_value(co_await bench.store->close());
}

// Returns the bytes of the files.
std::uint64_t drop_page_cache(const std::filesystem::path& directory) {
  std::uint64_t size = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file()) continue;
    const int descriptor = open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    DODECA_CHECK(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED) == 0);
    close(descriptor);
    size += entry.file_size();
  }
  return size;
}

// Runs `phase` in a child process. Returns its wait status.
int run_process(const std::function<void()>& phase) {
  std::fflush(stdout);
  const pid_t process = fork();
  DODECA_CHECK(process >= 0);
  if (process == 0) {
    phase();
    std::exit(0);
  }
  int status = 0;
  DODECA_CHECK(waitpid(process, &status, 0) == process);
  return status;
}

std::unique_ptr<BenchStore> measure_restart(const BenchOptions& options, std::string_view name) {
  const Stopwatch stopwatch;
  auto bench = std::make_unique<BenchStore>(options);
  bench->runtime->run_task(read_numbered_object(*bench, count_writes(*bench->store) - 1));
  stopwatch.print_elapsed(fmt::format("{} to the first read", name));
  return bench;
}

}  // namespace

void run_scale_benchmark(const BenchOptions& options, std::uint64_t fill_rate) {
  const int fill_status = run_process([&] {
    BenchStore bench(options);
    bench.runtime->run_task(fill_store(bench, fill_rate));
  });
  DODECA_CHECK(fill_status == 0);
  const std::uint64_t index_size = drop_page_cache(options.directory / "index");
  const std::uint64_t log_size = drop_page_cache(options.directory) - index_size;
  fmt::print("{:<52}{:>10} MiB\n{:<52}{:>10} MiB\n", "index on disk", index_size >> 20,
             "log on disk", log_size >> 20);
  fmt::print("{:<52}{:>10}\n{:<52}{:>10}\n", "bytes per piece, index",
             index_size / options.write_count, "bytes per piece, log without the data",
             log_size / options.write_count - options.block_size);

  const int serving_status = run_process([&] {
    const auto bench = measure_restart(options, "clean restart");
    bench->runtime->run_task(measure_operations(*bench));
    std::fflush(stdout);
    std::raise(SIGKILL);
  });
  DODECA_CHECK(WIFSIGNALED(serving_status) && WTERMSIG(serving_status) == SIGKILL);
  drop_page_cache(options.directory);
  const int restart_status = run_process([&] {
    const auto bench = measure_restart(options, "restart after SIGKILL");
    get_value(bench->runtime->run_task(bench->store->close()));
  });
  DODECA_CHECK(restart_status == 0);
}

}  // namespace dodeca::bench
