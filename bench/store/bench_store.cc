#include "bench_store.h"

#include <sys/resource.h>

namespace dodeca::bench {
namespace {

constexpr DiskIdentity kIdentity{ClusterId{1}, DiskId{2}};
constexpr SlotIndex kSlot = 0;
constexpr Epoch kEpoch = 48'211;
constexpr std::uint64_t kFirstTimestampUs = 1'800'000'000'000'000;
constexpr std::uint64_t kWriteIntervalUs = 4'000;
constexpr std::uint64_t kFillBatchSize = 4096;

}  // namespace

WriteId make_write_id(std::uint64_t number) {
  return {kFirstTimestampUs + number * kWriteIntervalUs, mix_bits(number + 1)};
}

ObjectKey make_object_key(std::uint64_t key_number) {
  return {BucketId{mix_bits(1)},
          fmt::format("objects/{:016x}/{:011}.bin", mix_bits(key_number), key_number)};
}

ShardId get_shard(std::uint64_t key_number) {
  return {GroupId(mix_bits(~key_number) % kShardCount), kSlot};
}

BenchStore::BenchStore(BenchOptions bench_options)
    : options(std::move(bench_options)),
      directory(get_value(runtime->open_directory(options.directory))) {
  if (std::filesystem::is_empty(options.directory)) {
    get_value(runtime->run_task(format_store(*directory, kIdentity)));
  }
  store = get_value(runtime->run_task(
      Store::open(*runtime, *directory, {kIdentity.cluster_id, options.capacity_bytes})));
  get_value(runtime->run_task(store->raise_format_version(options.format_version)));
}

TestWrite BenchStore::make_write(std::uint64_t number, std::uint64_t key_number,
                                 WriteState state) const {
  const WriteId id = make_write_id(number);
  WriteRecord record{.id = id,
                     .begin_epoch = kEpoch,
                     .key = make_object_key(key_number),
                     .blobs = {{id, options.block_size * kDataSlotCount}},
                     .is_saved = state == WriteState::kSaved};
  if (state != WriteState::kStaged) {
    record.version = {
        .tag = {kEpoch, 1, id},
        .attributes = {
            .etag = fmt::format("{:016x}{:016x}", mix_bits(~id.random), mix_bits(id.random)),
            .modification_time = WallTime(std::chrono::microseconds(id.timestamp_us) +
                                          Duration(id.random % 1'000'000)),
            .metadata = {{"content-type", "image/jpeg"}}}};
  }
  return {get_shard(key_number), std::move(record)};
}

Block BenchStore::make_block(const WriteId& id) const {
  const Buffer data(std::string(options.block_size * kDataSlotCount, char(id.random)));
  return encode_row(id, 0, data).at(kSlot);
}

Task<> BenchStore::put_writes(std::vector<TestWrite> writes) {
  TaskScope tasks;
  for (TestWrite& write : writes) tasks.spawn(put_write(std::move(write)));
  co_await tasks.join_all();
}

Task<> BenchStore::put_write(TestWrite write) {
  get_value(co_await store->put_write(write.shard, std::move(write.record), std::move(write.blocks),
                                      WriteOptions{}));
}

Task<> BenchStore::fill_range(std::uint64_t first, std::uint64_t end) {
  while (first < end) {
    std::vector<TestWrite> stages;
    std::vector<TestWrite> commits;
    for (; first < end && stages.size() < kFillBatchSize; ++first) {
      TestWrite& stage = stages.emplace_back(make_write(first, first, WriteState::kStaged));
      stage.blocks.push_back(make_block(stage.record.id));
      commits.push_back(make_write(first, first, WriteState::kCommitted));
    }
    co_await put_writes(std::move(stages));
    co_await put_writes(std::move(commits));
  }
}

Task<> BenchStore::read_object(ShardId shard, const ObjectKey& key, WriteId expected_id) {
  const std::optional<StoredWrite> write =
      get_value(co_await store->fetch_highest_version(shard, key));
  DODECA_CHECK(write && write->has_pieces && write->record.id == expected_id);
  // The store verifies the block's checksum, which covers the id.
  const std::vector<Block> blocks =
      get_value(co_await store->read_blocks(shard, expected_id, 0, 1));
  DODECA_CHECK(blocks.size() == 1 && blocks[0].data.data()[0] == char(expected_id.random));
}

double read_clock_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return double(time.tv_sec) * 1e6 + double(time.tv_nsec) / 1e3;
}

double get_peak_memory_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return double(usage.ru_maxrss) / 1024;
}

}  // namespace dodeca::bench
