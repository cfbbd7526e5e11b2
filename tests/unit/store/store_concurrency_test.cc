#include "format_1_index.h"
#include "simulated_store.h"

namespace dodeca {
namespace {

constexpr int kGroupCount = 3;
constexpr int kClientCount = 6;
constexpr int kRoundCount = 24;

// Runs clients and the scrub beside compaction, demotion, migration and the damage scan, while the
// index misses. The bits of the seed select a fast directory, a hard disk and a small quota.
class StoreConcurrencyTest : public testing::TestWithParam<int>, public SimulatedStore {
 protected:
  StoreConcurrencyTest() : SimulatedStore(GetParam()) {
    options.capacity_bytes = ((GetParam() & 4) != 0 ? 8 : 32) << 20;
    options.blob_retention = 100ms;
    options.index_cache_bytes = 8 << 10;
    disk.get_options().index_miss_probability = 0.5;
    disk.get_options().index_filter_miss_probability = 0.2;
    format_and_open();
  }

  static std::vector<Block> make_slot_blocks(const WriteRecord& record, SlotIndex slot) {
    const RowIndex row_count = get_row_count(record.get_object_size());
    std::vector<Block> blocks;
    blocks.reserve(row_count);
    for (RowIndex row = 0; row < row_count; ++row)
      blocks.push_back(make_block(record.id, slot, row, row_count > 1 ? kMaxBlockSize : 4000));
    return blocks;
  }

  Task<> write_key(ShardId shard, std::string name) {
    const WriteRecord record =
        make_write(++write_count_, name, WriteState::kSaved, random_.draw_bool(0.03) ? 4 : 1);
    std::vector<Block> blocks = make_slot_blocks(record, shard.slot);
    if (random_.draw_bool(0.3)) {
      if (!co_await store->put_blocks(shard, record.id, std::exchange(blocks, {}),
                                      {.write = WriteOptions{.sync = SyncPolicy::kStreamed}}))
        co_return;
    }
    const auto result = co_await store->put_write(shard, record, std::move(blocks), WriteOptions{});
    if (!result) {
      EXPECT_TRUE(has_error_code(result, ErrorCode::kNoSpace) ||
                  has_error_code(result, ErrorCode::kOverloaded))
          << result.error().message;
      co_return;
    }
    EXPECT_TRUE(result->has_pieces);
    acknowledged_[shard.group][name] = record;
  }

  // Only the client that owns `name` calls this, so the key does not change meanwhile.
  Task<> check_key(ShardId shard, std::string name, bool may_lack_pieces) {
    const auto entry = acknowledged_[shard.group].find(name);
    if (entry == acknowledged_[shard.group].end()) co_return;
    const auto write = co_await store->fetch_highest_version(shard, entry->second.key);
    const bool is_stored = write && *write;
    EXPECT_TRUE(is_stored) << name;
    if (!is_stored) co_return;
    const WriteRecord& record = (*write)->record;
    EXPECT_GE(record.id, entry->second.id);
    const std::vector<Block> expected_blocks = make_slot_blocks(record, shard.slot);
    if ((*write)->has_pieces) {
      EXPECT_TRUE(co_await store->read_blocks(shard, record.id, 0, 100) == expected_blocks) << name;
      co_return;
    }
    EXPECT_TRUE(may_lack_pieces || record.id != entry->second.id) << name;
    const auto result =
        co_await store->put_write(shard, record, expected_blocks, make_background_write());
    if (!result) acknowledged_[shard.group].erase(name);
  }

  Task<> run_client(int client_index) {
    while (true) {
      const ShardId shard = random_.draw_element(shards_);
      const std::string name = fmt::format("{}/{}", client_index, random_.draw_below(40));
      co_await (random_.draw_bool(0.6) ? write_key(shard, name) : check_key(shard, name, false));
      co_await process->sleep_for(random_.draw_duration(1us, 2ms));
    }
  }
  Task<> run_scrub() {
    for (ScrubCursor cursor;; co_await process->sleep_for(20ms))
      EXPECT_TRUE(co_await store->scrub_next_range(cursor, 64 << 10));
  }
  Task<> check_all_keys(bool may_lack_pieces) {
    for (const ShardId shard : shards_) {
      for (const auto& [name, record] : std::map(acknowledged_[shard.group]))
        co_await check_key(shard, name, may_lack_pieces);
    }
  }

  void replace_shard() {
    ShardId& shard = shards_.at(random_.draw_below(kGroupCount));
    ASSERT_TRUE(run_task(store->remove_shard(shard)));
    acknowledged_.erase(shard.group);
    shard.slot = random_.draw_below(2);
  }
  // Deletes a segment after a clean stop, so that the index has all of its records.
  void restart_without_segment() {
    ASSERT_TRUE(run_task(store->close()));
    crash_process(CrashMode::kKill);
    SimulatedDisk* slow_disk = disk.find_slow_disk();
    const bool is_fast = slow_disk != nullptr && random_.draw_bool(0.5);
    std::vector<std::string> names =
        (is_fast || slow_disk == nullptr ? disk : *slow_disk).list_file_names();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-"); });
    if (!names.empty()) {
      ASSERT_TRUE(run_task((is_fast ? options.fast_directory : directory)
                               ->remove_file(random_.draw_element(names))));
    }
    ASSERT_TRUE(open_store());
    run_task(check_all_keys(/*may_lack_pieces=*/true));
    has_lost_segment_ = true;
  }
  void restart_after_crash() {
    // A lost segment may have held the only record of a write or of a shard's removal.
    const bool should_rebuild = !has_lost_segment_ && random_.draw_bool(0.3);
    const Status status = should_rebuild ? restart_without_index() : restart_store();
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_TRUE(simulator.run_until(
        [&] {
          return std::ranges::none_of(store->list_shards(), [&](ShardId shard) {
            return store->find_shard(shard.group)->is_being_removed;
          });
        },
        60s));
  }

  Random& random_ = simulator.get_random();
  std::vector<ShardId> shards_{{GroupId(0)}, {GroupId(1)}, {GroupId(2)}};
  std::map<GroupId, std::map<std::string, WriteRecord>> acknowledged_;
  std::uint64_t write_count_ = 0;
  bool has_lost_segment_ = false;
};

TEST_P(StoreConcurrencyTest, KeepsAcknowledgedWritesBesideAllBackgroundWork) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    if (round == 2) {
      store::convert_index_to_format_1(*this);
      ASSERT_TRUE(open_store());
      ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
    }
    if (round == 3 && (GetParam() & 1) != 0) {
      add_fast_directory(kMinFastCapacity);
      if ((GetParam() & 2) != 0) disk.find_slow_disk()->get_options().device = kHardDiskModel;
      ASSERT_TRUE(open_store());
    }
    if (random_.draw_bool(0.2)) replace_shard();
    for (int index = 0; index < kClientCount; ++index) process->spawn(run_client(index));
    process->spawn(run_scrub());
    simulator.run_for(random_.draw_duration(10ms, 600ms));
    ASSERT_TRUE(store->check_disk());
    restart_after_crash();
    if (round > kRoundCount * 2 / 3 && random_.draw_bool(0.5)) restart_without_segment();
    if (round % 4 == 3) run_task(check_all_keys(/*may_lack_pieces=*/false));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreConcurrencyTest, testing::Values(6, 7));

}  // namespace
}  // namespace dodeca
