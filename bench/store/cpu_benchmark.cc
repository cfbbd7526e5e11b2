// The CPU time of small writes and reads, in batches and one at a time with cold CPU caches.

#include <numeric>

#include "bench_store.h"

namespace dodeca::bench {
namespace {

constexpr std::uint64_t kBatchSize = 128;
constexpr std::uint64_t kReadCount = 256'000;
constexpr std::uint64_t kColdOperationCount = 200;
constexpr std::size_t kEvictionBytes = 64 << 20;

class CpuBenchmark {
 public:
  explicit CpuBenchmark(const BenchOptions& options) : bench_(options) {}

  Task<> run_phases() {
    fmt::print("{:<36}{:>14}{:>18}\n", "CPU time", "event loop us", "other threads us");
    const std::uint64_t write_count = bench_.options.write_count;
    co_await measure_phase("new key, per record", &CpuBenchmark::write_new_keys, write_count);
    co_await measure_phase("read", &CpuBenchmark::read_objects, kReadCount);
    co_await measure_phase("key state", &CpuBenchmark::find_key_states, kReadCount);
    co_await measure_phase("overwrite, per record", &CpuBenchmark::overwrite_keys, write_count / 4);
    fmt::print("peak memory: {:.0f} MiB\n", get_peak_memory_mib());
    eviction_buffer_.resize(kEvictionBytes / sizeof(std::uint64_t));
    for (const auto& [name, step] :
         {std::pair("cold new key, per record", &CpuBenchmark::write_new_keys),
          std::pair("cold read", &CpuBenchmark::read_objects),
          std::pair("cold key state", &CpuBenchmark::find_key_states)}) {
      co_await measure_phase(name, step, kColdOperationCount);
    }
  }
  LinuxRuntime& get_runtime() const { return *bench_.runtime; }

 private:
  using Step = Task<> (CpuBenchmark::*)(std::uint64_t count);
  struct Lookup {
    ShardId shard;
    ObjectKey key;
    WriteId expected_id;
  };

  bool is_cold() const { return !eviction_buffer_.empty(); }

  Task<> measure_phase(const char* name, Step step, std::uint64_t count) {
    const auto read_other_threads_us = [] {
      return read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    };
    const double start_us = read_other_threads_us();
    const std::uint64_t batch_size = is_cold() ? 1 : kBatchSize;
    loop_us_ = 0;
    operation_count_ = 0;
    for (std::uint64_t done = 0; done < count; done += batch_size)
      co_await (this->*step)(batch_size);
    fmt::print("{:<36}{:>14.2f}{:>18.2f}\n", name, loop_us_ / operation_count_,
               (read_other_threads_us() - start_us) / operation_count_);
  }

  // The time to create the requests is excluded.
  Task<> measure_task(Task<> task, std::uint64_t operation_count) {
    for (std::uint64_t& word : eviction_buffer_) ++word;
    read_clock_us(CLOCK_THREAD_CPUTIME_ID);  // Loads the clock's own code.
    const double start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    co_await task;
    loop_us_ += read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us;
    operation_count_ += operation_count;
  }

  Task<> write_keys(std::vector<std::uint64_t> key_numbers, WriteState last_state) {
    for (const WriteState state :
         {WriteState::kStaged, WriteState::kCommitted, WriteState::kSaved}) {
      if (state > last_state) break;
      std::vector<TestWrite> writes;
      for (const std::uint64_t key_number : key_numbers) {
        latest_writes_[key_number] = write_count_ + writes.size();
        TestWrite& write =
            writes.emplace_back(bench_.make_write(latest_writes_[key_number], key_number, state));
        if (state == WriteState::kStaged) write.blocks = {bench_.make_block(write.record.id)};
      }
      co_await measure_task(bench_.put_writes(std::move(writes)), key_numbers.size());
    }
    write_count_ += key_numbers.size();
  }
  Task<> write_new_keys(std::uint64_t count) {
    std::vector<std::uint64_t> key_numbers(count);
    std::iota(key_numbers.begin(), key_numbers.end(), latest_writes_.size());
    latest_writes_.resize(latest_writes_.size() + count);
    return write_keys(std::move(key_numbers), WriteState::kCommitted);
  }
  Task<> overwrite_keys(std::uint64_t count) {
    return write_keys(draw_key_numbers(count), WriteState::kSaved);
  }

  Task<> read_objects(std::uint64_t count) {
    return measure_task(run_reads(draw_lookups(count)), count);
  }
  Task<> find_key_states(std::uint64_t count) {
    return measure_task(run_key_state_lookups(draw_lookups(count)), count);
  }
  Task<> run_reads(std::vector<Lookup> lookups) {
    for (const auto& [shard, key, id] : lookups) co_await bench_.read_object(shard, key, id);
  }
  Task<> run_key_state_lookups(std::vector<Lookup> lookups) {
    for (const Lookup& lookup : lookups) {
      const KeyState state = get_value(co_await bench_.store->run_lookups(
          [&] { return bench_.store->find_key_state(lookup.shard, lookup.key); }));
      DODECA_CHECK(state.highest_tag->write_id == lookup.expected_id);
    }
  }

  // Uniform, which is the worst case of the caches.
  std::vector<std::uint64_t> draw_key_numbers(std::uint64_t count) {
    std::vector<std::uint64_t> key_numbers(count);
    for (std::uint64_t& number : key_numbers) {
      number = bench_.runtime->generate_random() % latest_writes_.size();
    }
    return key_numbers;
  }
  std::vector<Lookup> draw_lookups(std::uint64_t count) {
    std::vector<Lookup> lookups;
    for (const std::uint64_t number : draw_key_numbers(count)) {
      lookups.push_back(
          {get_shard(number), make_object_key(number), make_write_id(latest_writes_[number])});
    }
    return lookups;
  }

  BenchStore bench_;
  std::vector<std::uint64_t> latest_writes_;  // By key number.
  std::uint64_t write_count_ = 0;
  std::vector<std::uint64_t> eviction_buffer_;
  double loop_us_ = 0;
  double operation_count_ = 0;
};

}  // namespace

void run_cpu_benchmark(const BenchOptions& options) {
  CpuBenchmark benchmark(options);
  benchmark.get_runtime().run_task(benchmark.run_phases());
}

}  // namespace dodeca::bench
