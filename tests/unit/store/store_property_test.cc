#include "common/serialization.h"
#include "format_1_index.h"
#include "simulated_store.h"
#include "store_model.h"

namespace dodeca {
namespace {

using namespace std::string_literals;

constexpr int kRoundCount = 300;
constexpr int kGroupCount = 3;
const std::array kKeyNames = {"a"s, "a\0"s, "a\0b"s, "ab"s, "b\xff"s};

struct Operation {
  enum class Kind { kPutWrite, kPutBlocks, kSetMarks, kRemoveShard };

  Kind kind = Kind::kPutWrite;
  ShardId shard;
  WriteRecord record;
  std::vector<Block> blocks;
  bool requires_link = false;
  ShardMarks marks;
  // The serialized result of an acknowledged operation.
  std::optional<std::string> result;
};

std::size_t get_test_block_size(const BlobId& blob) {
  return 1 + blob.random % (blob.random % 3 == 0 ? 6000 : 300);
}

Block make_test_block(ShardId shard, const BlobId& blob, RowIndex row) {
  return make_block(blob, shard.slot, row, get_test_block_size(blob));
}

std::uint64_t count_piece_bytes(const ShardModel& shard) {
  std::uint64_t bytes = 0;
  for (const auto& [blob, rows] : shard.rows) bytes += rows.size() * get_test_block_size(blob);
  return bytes;
}

std::string apply_to_model(StoreModel& model, const Operation& operation) {
  ShardModel& shard = model[operation.shard];
  const std::uint64_t old_bytes = count_piece_bytes(shard);
  switch (operation.kind) {
    case Operation::Kind::kPutWrite:
      return serialize(shard.put_write(operation.record, operation.blocks));
    case Operation::Kind::kPutBlocks:
      if (!operation.requires_link || shard.is_linked(operation.record.id)) {
        shard.add_blocks(operation.record.id, operation.blocks);
      }
      return serialize(count_piece_bytes(shard) - old_bytes);
    case Operation::Kind::kSetMarks:
      shard.marks = operation.marks;
      break;
    case Operation::Kind::kRemoveShard:
      model.erase(operation.shard);
      break;
  }
  return "";
}

template <class T>
std::string describe_result(const Result<T>& result) {
  if (!result) return result.error().message;
  if constexpr (std::is_void_v<T>) {
    return "";
  } else {
    return serialize(*result);
  }
}

Task<> apply_to_store(Store& store, Operation& operation) {
  const auto& [kind, shard, record, blocks, requires_link, marks, result] = operation;
  switch (kind) {
    case Operation::Kind::kPutWrite:
      operation.result =
          describe_result(co_await store.put_write(shard, record, blocks, WriteOptions{}));
      break;
    case Operation::Kind::kPutBlocks:
      operation.result = describe_result(
          co_await store.put_blocks(shard, record.id, blocks, {.requires_link = requires_link}));
      break;
    case Operation::Kind::kSetMarks:
      operation.result = describe_result(co_await store.set_marks(shard, marks));
      break;
    case Operation::Kind::kRemoveShard:
      operation.result = describe_result(co_await store.remove_shard(shard));
      break;
  }
}

class StorePropertyTest : public testing::TestWithParam<int>, public SimulatedStore {
 protected:
  StorePropertyTest() : SimulatedStore(GetParam()) {
    options.blob_retention = 100ms;
    // Most entries are evicted, some are, or none is.
    options.index_cache_bytes = std::array{4 << 10, 64 << 10, 16 << 20}.at(GetParam() % 3);
    disk.get_options().index_miss_probability = GetParam() % 2 * 0.7;
    disk.get_options().index_filter_miss_probability = GetParam() % 2 * 0.3;
    format_and_open();
  }

  WriteRecord draw_new_write(GroupId group) {
    const std::uint64_t number = random_.draw_below(1 << 20) + (++write_count_ << 18);
    WriteRecord record = make_write(number, random_.draw_element(kKeyNames), WriteState::kSaved,
                                    random_.draw_below(5));
    std::vector<WriteRecord>& records = records_[group];
    if (!records.empty() && !record.blobs.empty() && random_.draw_bool(0.2)) {
      std::ranges::copy(draw_recent_write(group).blobs, std::back_inserter(record.blobs));
    }
    return records.emplace_back(std::move(record));
  }
  WriteRecord draw_recent_write(GroupId group) {
    const std::vector<WriteRecord>& records = records_[group];
    return records[records.size() - 1 - random_.draw_below(std::min<int>(records.size(), 6))];
  }

  Operation draw_operation(bool allows_removal) {
    const auto group = GroupId(random_.draw_below(kGroupCount));
    Operation operation{.shard = {group, SlotIndex(random_.draw_below(kSlotCount))}};
    operation.shard.slot = slots_.try_emplace(group, operation.shard.slot).first->second;
    if (allows_removal && random_.draw_bool(0.01)) {
      operation.kind = Operation::Kind::kRemoveShard;
    } else if (random_.draw_bool(0.03)) {
      operation.kind = Operation::Kind::kSetMarks;
      operation.marks = {random_.draw_below(100), random_.draw_below(100)};
    } else {
      draw_write_operation(operation);
    }
    return operation;
  }
  void draw_write_operation(Operation& operation) {
    const GroupId group = operation.shard.group;
    WriteRecord& record = operation.record;
    record = records_[group].empty() || random_.draw_bool(0.3) ? draw_new_write(group)
                                                               : draw_recent_write(group);
    record.is_saved = random_.draw_bool(0.4);
    if (!record.is_saved && random_.draw_bool(0.3)) record.version.reset();
    if (random_.draw_bool(0.2)) operation.kind = Operation::Kind::kPutBlocks;
    operation.requires_link = random_.draw_bool(0.5);
    if (record.blobs.empty()) return;
    for (RowIndex row = 0; row < get_row_count(record.blobs[0].size); ++row) {
      if (random_.draw_bool(0.7)) {
        operation.blocks.push_back(make_test_block(operation.shard, record.id, row));
      }
    }
    if (random_.draw_bool(0.2)) random_.shuffle_elements(operation.blocks);
  }

  void run_round() {
    std::vector<Operation> operations;
    for (int count = random_.draw_between(1, 5); count > 0; --count) {
      operations.push_back(draw_operation(count == 1));
    }
    for (Operation& operation : operations) {
      process->spawn(apply_to_store(*store, operation));
      simulator.run_for(random_.draw_duration(0us, 300us));
    }
    const bool should_crash = random_.draw_bool(0.1);
    if (should_crash) {
      crash_and_restart();
    } else {
      ASSERT_TRUE(simulator.run_until([&] { return operations.back().result.has_value(); }, 10s));
      simulator.run_for(random_.draw_bool(0.1) ? random_.draw_duration(0s, 1s) : 0s);
    }
    std::vector<Operation> unacknowledged;
    for (const Operation& operation : operations) {
      if (operation.result) {
        ASSERT_TRUE(unacknowledged.empty());
        ASSERT_EQ(*operation.result, apply_to_model(model_, operation));
      } else {
        unacknowledged.push_back(operation);
      }
    }
    if (should_crash) adopt_surviving_operations(std::move(unacknowledged));
    std::erase_if(slots_,
                  [&](const auto& slot) { return !model_.contains({slot.first, slot.second}); });
  }

  void crash_and_restart() {
    const auto draw_mode = [&] {
      return random_.draw_bool(0.5) ? CrashMode::kKill : CrashMode::kPowerLoss;
    };
    crash_process(draw_mode());
    if (random_.draw_bool(0.3)) {
      std::optional<Result<std::unique_ptr<Store>>> interrupted_store;
      process->spawn(capture_result(Store::open(*process, *directory, options), interrupted_store));
      simulator.run_for(random_.draw_duration(0ms, 5ms));
      interrupted_store.reset();
      crash_process(draw_mode());
    }
    ASSERT_TRUE(open_store());
    ASSERT_TRUE(simulator.run_until([&] { return !has_pending_removal(); }, 10s));
  }
  bool has_pending_removal() {
    return std::ranges::any_of(store->list_shards(), [&](ShardId shard) {
      return store->find_shard(shard.group)->is_being_removed;
    });
  }

  // Any subset of the unacknowledged operations may have survived, each with any of its blocks.
  void adopt_surviving_operations(std::vector<Operation> operations) {
    const StoreModel actual = read_store();
    for (Operation& operation : operations) {
      ShardModel shard =
          actual.contains(operation.shard) ? actual.at(operation.shard) : ShardModel();
      std::erase_if(operation.blocks, [&](const Block& block) {
        return !shard.rows[operation.record.id].contains(block.row);
      });
    }
    for (unsigned subset = 0; subset < 1U << operations.size(); ++subset) {
      StoreModel candidate = model_;
      for (std::size_t index = 0; index < operations.size(); ++index) {
        if ((subset >> index & 1) != 0) apply_to_model(candidate, operations[index]);
      }
      if (candidate != actual) continue;
      model_ = actual;
      return;
    }
    FAIL() << "the store matches no subset of " << operations.size() << " pending operations";
  }

  ShardModel read_shard(ShardId id) {
    ShardModel shard{.marks = store->find_shard(id.group)->marks};
    for (const WriteRecord& record : records_[id.group]) {
      const std::optional<StoredWrite> write = store->find_write(id, record.id).value();
      if (write) shard.writes[record.id] = write->record;
      if (record.blobs.empty()) continue;
      const std::vector<RowIndex> missing = store->find_missing_rows(id, record.blobs[0]).value();
      for (RowIndex row = 0; row < get_row_count(record.blobs[0].size); ++row) {
        if (!std::ranges::binary_search(missing, row)) shard.rows[record.id].insert(row);
      }
    }
    return shard;
  }
  StoreModel read_store() {
    StoreModel actual;
    for (const ShardId id : store->list_shards()) actual[id] = read_shard(id);
    return actual;
  }

  void check_store() {
    ASSERT_TRUE(read_store() == model_);
    for (const auto& [id, shard] : model_) {
      check_lists(id, shard);
      check_summaries(id, shard, {}, store->find_shard(id.group)->root_hash);
      check_blocks(id, shard);
      check_usage(id, shard);
    }
    check_versions();
  }
  // The rounds go on while the store counts the records from before format version 4.
  void check_usage(ShardId id, const ShardModel& shard) {
    const Result<BucketUsages> usages = store->sum_bucket_usage({&id.group, 1});
    if (has_error_code(usages, ErrorCode::kUnavailable)) return;
    ASSERT_EQ(usages.has_value(),
              id.slot < kUsageSlotCount && store->get_format_version() >= kFeatureVersion4);
    if (!usages) return;
    BucketUsages expected_usages;
    for (const auto& [write_id, record] : shard.writes) {
      if (const BucketUsage usage = get_record_usage(record); usage != BucketUsage())
        expected_usages[record.key.bucket] += usage;
    }
    EXPECT_TRUE(*usages == expected_usages);
  }
  void check_lists(ShardId id, const ShardModel& shard) {
    const ShardStatus& status = *store->find_shard(id.group);
    const WriteId first_id = shard.writes.empty() || random_.draw_bool(0.5)
                                 ? WriteId()
                                 : random_.draw_element(shard.writes).first;
    const std::size_t max_count = random_.draw_bool(0.5) ? 3 : SIZE_MAX;
    std::vector<WriteSummary> writes;
    std::vector<WriteId> incomplete_writes;
    std::uint64_t incomplete_count = 0;
    for (const auto& [write_id, record] : shard.writes) {
      const bool has_pieces = shard.has_pieces(record);
      EXPECT_EQ(store->find_write(id, write_id).value()->has_pieces, has_pieces);
      incomplete_count += !has_pieces;
      if (write_id < first_id) continue;
      if (writes.size() < max_count) writes.push_back({write_id, record.get_state()});
      if (!has_pieces && incomplete_writes.size() < max_count)
        incomplete_writes.push_back(write_id);
    }
    EXPECT_EQ(status.write_count, shard.writes.size());
    EXPECT_EQ(status.incomplete_write_count, incomplete_count);
    EXPECT_EQ(status.piece_bytes, count_piece_bytes(shard));
    EXPECT_EQ(store->list_writes(id, first_id, max_count).value(), writes);
    EXPECT_EQ(store->list_incomplete_writes(id, first_id, max_count).value(), incomplete_writes);
  }
  void check_summaries(ShardId id, const ShardModel& shard, SummaryRange range,
                       std::uint64_t hash) {
    std::vector<WriteSummary> writes;
    std::set<SummaryRange> expected_children;
    std::uint64_t expected_hash = 0;
    for (const auto& [write_id, record] : shard.writes) {
      if (get_summary_range(write_id, range.level) != range) continue;
      expected_hash += hash_write_summary(writes.emplace_back(write_id, record.get_state()));
      expected_children.insert(get_summary_range(write_id, std::min(range.level + 1, kLeafLevel)));
    }
    EXPECT_EQ(hash, expected_hash);
    if (range.level == kLeafLevel) {
      const WriteId first_id{range.prefix << kSummaryShifts.back(), 0};
      EXPECT_EQ(store->list_leaf_writes(id, first_id, SIZE_MAX).value(), writes);
      return;
    }
    const std::vector<RangeSummary> children = store->list_child_summaries(id, range).value();
    EXPECT_TRUE(std::ranges::equal(children, expected_children, {}, &RangeSummary::range));
    for (const RangeSummary& child : children) check_summaries(id, shard, child.range, child.hash);
  }
  void check_blocks(ShardId id, const ShardModel& shard) {
    for (const auto& [blob, rows] : shard.rows) {
      const RowIndex first_row = random_.draw_below(2);
      const std::vector<Block> blocks =
          run_task(store->read_blocks(id, blob, first_row, 9)).value();
      // Retention may add rows of an earlier instance of the blob.
      for (const Block& block : blocks) EXPECT_TRUE(block == make_test_block(id, blob, block.row));
      for (const RowIndex row : rows) {
        EXPECT_EQ(std::ranges::count(blocks, row, &Block::row), row >= first_row ? 1 : 0);
      }
    }
  }
  void check_versions() {
    const std::string& first_name = random_.draw_element(kKeyNames);
    std::vector<std::pair<GroupId, WriteRecord>> expected;
    for (const std::string& name : kKeyNames) {
      for (const auto& [id, shard] : model_) {
        const std::map<Tag, WriteRecord> versions = shard.find_versions({kBucket, name});
        const auto highest = store->find_highest_version(id, {kBucket, name}).value();
        ASSERT_EQ(highest.has_value(), !versions.empty());
        const KeyState state = store->find_key_state(id, {kBucket, name}).value();
        EXPECT_EQ(state.has_staged_writes, shard.has_staged_writes({kBucket, name}));
        ASSERT_EQ(state.highest_tag.has_value(), !versions.empty());
        if (!highest) continue;
        EXPECT_EQ(state.highest_tag, versions.rbegin()->first);
        EXPECT_EQ(highest->record, versions.rbegin()->second);
        if (name >= first_name) expected.emplace_back(id.group, highest->record);
      }
    }
    std::vector<std::pair<GroupId, WriteRecord>> actual;
    EXPECT_TRUE(store->scan_versions(kBucket, KeyKind::kObject, first_name,
                                     [&](GroupId group, const auto& write) {
                                       actual.emplace_back(group, write.record);
                                       return true;
                                     }));
    std::vector<std::pair<GroupId, VersionSummary>> summaries;
    EXPECT_TRUE(store->scan_version_summaries(kBucket, KeyKind::kObject, first_name,
                                              [&](GroupId group, VersionSummary&& version) {
                                                summaries.emplace_back(group, std::move(version));
                                                return true;
                                              }));
    ASSERT_EQ(summaries.size(), actual.size());
    for (std::size_t index = 0; index < actual.size(); ++index) {
      const auto& [group, record] = actual[index];
      VersionSummary summary = summarize_version(record);
      summary.has_staged_writes =
          store->find_key_state(store->find_shard(group)->id, record.key)->has_staged_writes;
      EXPECT_EQ(summaries[index], std::pair(group, summary));
    }
    // A scan omits the saved tombstones that have been written back.
    std::erase_if(expected, [&](const auto& version) {
      return version.second.is_saved && version.second.version->is_tombstone &&
             std::ranges::count(actual, version) == 0;
    });
    EXPECT_EQ(actual, expected);
  }

  // A rebuild loses nothing. It may revive only staged writes and blocks, never a version or shard.
  void check_rebuild() {
    ASSERT_TRUE(restart_without_index());
    ASSERT_TRUE(simulator.run_until([&] { return !has_pending_removal(); }, 10s));
    StoreModel actual = read_store();
    for (const auto& [id, shard] : actual) {
      ASSERT_TRUE(model_.contains(id));
      for (const auto& [write_id, record] : shard.writes) {
        EXPECT_TRUE(model_[id].writes.contains(write_id) || !record.version);
      }
    }
    const StoreModel expected = std::exchange(model_, actual);
    for (const auto& [id, shard] : expected) {
      EXPECT_EQ(actual[id].marks, shard.marks);
      for (const auto& [write_id, record] : shard.writes) {
        // A late stage of a superseded write may be superseded again.
        if (record.version) EXPECT_EQ(actual[id].writes[write_id], record);
        for (const BlobReference& blob : record.blobs) {
          if (!shard.rows.contains(blob.id) || !actual[id].writes.contains(write_id)) continue;
          EXPECT_TRUE(std::ranges::includes(actual[id].rows[blob.id], shard.rows.at(blob.id)));
        }
      }
    }
    check_store();
  }

  Random& random_ = simulator.get_random();
  StoreModel model_;
  std::map<GroupId, SlotIndex> slots_;
  std::map<GroupId, std::vector<WriteRecord>> records_;  // All that were drawn, as saved.
  std::uint64_t write_count_ = 0;
};

TEST_P(StorePropertyTest, MatchesModelAcrossCrashes) {
  for (int round = 0; round < kRoundCount && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    // From the first round on, in the middle, or never.
    if (round == GetParam() / 10 * kRoundCount / 2) {
      ASSERT_TRUE(run_task(store->raise_format_version(kFeatureVersion4)));
    }
    if (round % 40 == 20 && store->get_format_version() < kFeatureVersion4) {
      store::convert_index_to_format_1(*this);
      ASSERT_NO_FATAL_FAILURE(crash_and_restart());
    }
    run_round();
    if (round % 25 == 24) check_store();
    if (round % 100 == 99) check_rebuild();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StorePropertyTest, testing::Range(0, 30));

}  // namespace
}  // namespace dodeca
