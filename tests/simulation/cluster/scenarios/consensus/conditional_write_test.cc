#include <gtest/gtest.h>

#include "common/rare_path.h"
#include "common/serialization.h"
#include "map/availability.h"
#include "record/acceptance.h"
#include "record/register_key.h"
#include "record/tag_revision.h"
#include "record/version_date.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {
namespace {

constexpr BucketId kBucket{77};  // The workload lists its own bucket.
constexpr int kAnyNumber = -1;

// The ETag of the object is a number, and an absent object counts as 0.
class ConditionalWriteTest : public testing::Test {
 protected:
  explicit ConditionalWriteTest(FeatureVersion version = kLatestFeatureVersion)
      : cluster_(
            1, {.settings = {{"max_write_duration", "60s"}}, .initial_feature_version = version}) {}
  ~ConditionalWriteTest() override { rare_path_counts = nullptr; }
  void SetUp() override {
    rare_path_counts = &path_counts_;
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", to_integer(kBucket)}));
  }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index % 2]; }
  ObjectKey get_key() const { return {kBucket, key_name_}; }
  Task<Result<int>> read_number(Machine& gateway) {
    const Result<WriteRecord> record = co_await gateway.client->get_record(get_key());
    if (has_error_code(record, ErrorCode::kNotFound)) co_return 0;
    DODECA_CO_RETURN_IF_ERROR(record);
    co_return std::stoi(record->version->attributes.etag);
  }
  Task<Status> replace_number(Machine& gateway, int expected_number, int number) {
    const WriteCondition condition = [&](const ObjectAttributes* attributes) {
      return expected_number == kAnyNumber ||
             (attributes != nullptr ? std::stoi(attributes->etag) : 0) == expected_number;
    };
    if (number == 0) co_return co_await gateway.client->delete_object(get_key(), condition);
    const auto writer = gateway.client->begin_write(get_key(), condition);
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(1000, 'a'))));
    co_return co_await writer->commit({std::to_string(number), gateway.process->get_wall_time()});
  }
  Task<> run_increments(Machine& gateway, int count) {
    while (count > 0) {
      const int number = (co_await read_number(gateway)).value();
      const Status status = co_await replace_number(gateway, number, number + 1);
      EXPECT_TRUE(status || status.error().code == ErrorCode::kConditionFailed)
          << status.error().message;
      if (status) --count;
    }
    ++finished_count_;
  }
  Task<> replace_any_number(Machine& gateway, int number) {
    const Status status = co_await replace_number(gateway, kAnyNumber, number);
    EXPECT_TRUE(status) << status.error().message;
    ++finished_count_;
  }
  // Each deletion mark fences every group.
  Task<> mark_bucket_repeatedly(BucketId bucket) {
    ClusterConnection& connection = *cluster_.get_operator().connection;
    while (finished_count_ == 0) {
      const TimePoint deadline = connection.get_runtime().get_time() + 5s;
      const Epoch mark_epoch =
          (co_await connection.call_leader(DeleteBucketRequest{bucket}, deadline))
              .value()
              .mark_epoch;
      EXPECT_TRUE(co_await connection.call_leader(
          DeleteBucketRequest{bucket, BucketDeletionStep::kUnmark, mark_epoch}, deadline));
    }
  }
  Task<> try_creation(Machine& gateway, int number) {
    creation_status_ = co_await replace_number(gateway, replaced_number_, number);
    ++finished_count_;
  }
  Task<> cancel_creation(Machine& gateway, Duration delay) {
    TaskScope scope;
    scope.spawn(try_creation(gateway, 1));
    co_await gateway.process->sleep_for(delay);
  }
  template <class T>
  T run_on_gateway(Task<T> task) {
    return cluster_.simulator.run_task(*get_gateway(0).process, std::move(task));
  }
  void wait_for_collection() {
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
  }
  void start_creation(int number) {
    finished_count_ = 0;
    get_gateway(1).process->spawn(try_creation(get_gateway(1), number));
  }
  void restart_gateway() {
    cluster_.crash_machine(get_gateway(1), CrashMode::kPowerLoss);
    cluster_.start_machine(get_gateway(1));
  }
  // Returns false if the creation has finished before the crash.
  bool interrupt_creation(Duration delay) {
    start_creation(1);
    cluster_.simulator.run_for(delay);
    restart_gateway();
    return finished_count_ == 0;
  }
  // Crashes the gateway once the owner of slot 0 has accepted its proposal, which is the result.
  std::optional<WriteRecord> interrupt_proposal(int number) {
    struct AcceptancePrefix {
      std::optional<WriteRecord> last_write;
    };
    std::optional<WriteRecord> proposal;
    const auto is_proposed = [&] {
      for (WriteRecord& record : list_records(get_store(0), {get_group(), 0})) {
        if (!record.version || record.version->attributes.metadata.empty()) continue;
        const auto write =
            deserialize<AcceptancePrefix>(record.version->attributes.metadata["acceptance"])
                .value()
                .last_write;
        if (write && write->version->attributes.etag == std::to_string(number)) proposal = write;
      }
      return proposal || finished_count_ > 0;
    };
    start_creation(number);
    EXPECT_TRUE(cluster_.simulator.run_until(is_proposed, 30s));
    restart_gateway();
    return proposal;
  }
  GroupId get_group() const { return get_group_of_key(cluster_.get_map(), get_key()); }
  GroupCheckpoint get_checkpoint() const {
    return cluster_.get_map().get_group(get_group()).checkpoint;
  }
  Machine& get_owner(int slot) { return *cluster_.list_owners(get_key())[slot]; }
  Store& get_store(int slot) { return get_owner(slot).node->get_store(); }
  void store_record(SlotIndex slot, const WriteRecord& record) {
    ASSERT_TRUE(cluster_.simulator.run_task(
        *get_owner(slot).process,
        get_store(slot).put_write({get_group(), slot}, record, {}, WriteOptions{})));
  }
  // Leaves a tombstone of the key, and returns when all owners have pulled for the checkpoint that
  // will collect it.
  void start_checkpoint() {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
    ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object(get_key())));
    const Epoch epoch = cluster_.get_map().epoch;
    const auto have_owners_pulled = [&] {
      const MapHeader& header = cluster_.get_map().header;
      for (int slot = 0; slot < kSlotCount; ++slot) {
        if (get_store(slot).find_shard(get_group())->marks.checkpoint_epoch <
            header.next_write_horizon)
          return false;
      }
      return header.write_horizon > epoch;
    };
    ASSERT_TRUE(cluster_.wait_until(have_owners_pulled, 30s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "60s"}));
    ASSERT_LT(get_checkpoint().horizon, cluster_.get_map().header.write_horizon);
  }
  void finish_checkpoint() {
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return get_checkpoint().horizon == cluster_.get_map().header.write_horizon; }, 30s));
  }
  bool wait_for_all_owners() {
    cluster_.simulator.run_for(2s);
    return cluster_.wait_until(
        [&] {
          return get_available_slots(cluster_.get_map(), get_group()) == SlotSet::make_full();
        },
        15s);
  }
  // The owner of slot 11 misses a creation, and those below `lost_index_count` lose their indexes.
  void lose_indexes_after_creation(int lost_index_count) {
    start_checkpoint();
    const auto partition = cluster_.add_partition({{&get_gateway(0)}, {&get_owner(11)}});
    ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), 0, 1)));
    finish_checkpoint();
    for (int slot = 0; slot < kSlotCount; ++slot) {
      cluster_.crash_machine(get_owner(slot), CrashMode::kKill);
      SimulatedDisk::Snapshot contents = get_owner(slot).disk->take_snapshot();
      contents.indexes.clear();
      if (slot < lost_index_count) cluster_.replace_disk(get_owner(slot), contents);
      cluster_.start_machine(get_owner(slot));
    }
    cluster_.remove_partition(partition);
  }
  // Both are interrupted, and only the returning disk has a commit of the first.
  void return_disk_after_two_creations() {
    start_checkpoint();
    const WriteRecord first_write = interrupt_proposal(1).value();
    finish_checkpoint();
    store_record(0, first_write);  // The owner has not received the checkpoint's map yet.
    Machine& owner = get_owner(0);
    cluster_.crash_machine(owner, CrashMode::kKill);
    const SimulatedDisk::Snapshot old_disk = owner.disk->take_snapshot();
    cluster_.replace_disk(owner, {});
    cluster_.start_machine(owner);
    ASSERT_TRUE(wait_for_all_owners());
    interrupt_proposal(2);
    cluster_.replace_disk(owner, old_disk);
    cluster_.start_machine(owner);
    ASSERT_TRUE(wait_for_all_owners());
    cluster_.simulator.run_for(5s);
  }
  void expect_one_creation() {
    const Status status = run_on_gateway(replace_number(get_gateway(0), 0, 2));
    ASSERT_TRUE(status || status.error().code == ErrorCode::kConditionFailed)
        << status.error().message;
    cluster_.simulator.run_for(500ms);
    EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), status ? 2 : 1);
  }
  void pause_creations_for_checkpoints() {
    for (Duration delay = 1ms;; delay += 1ms) {
      start_checkpoint();
      start_creation(1);
      cluster_.simulator.run_for(delay);
      if (finished_count_ > 0) break;
      cluster_.set_paused(get_gateway(1), true);
      finish_checkpoint();
      cluster_.simulator.run_for(200ms);
      cluster_.set_paused(get_gateway(1), false);
      ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ > 0; }, 30s));
      ASSERT_TRUE(creation_status_) << creation_status_.error().message;
      EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), 1);
    }
  }
  void interrupt_creations_before_checkpoints() {
    for (Duration delay = 500us;; delay += 500us) {
      start_checkpoint();
      if (!interrupt_creation(delay)) break;
      finish_checkpoint();
      expect_one_creation();
    }
  }

  RarePathCounts path_counts_;
  CheckedCluster cluster_;
  std::string key_name_ = "counter";
  int finished_count_ = 0;
  int replaced_number_ = 0;  // By try_creation.
  Status creation_status_;
};

TEST_F(ConditionalWriteTest, ConcurrentIncrementsAreNeitherLostNorRepeatedWithTwoOwnersDown) {
  constexpr int kWriterCount = 8;
  constexpr int kIncrementCount = 10;
  get_gateway(1).process->shift_wall_clock(10min);
  const std::vector<Machine*> owners = cluster_.list_owners(get_key());
  for (const int slot : {0, 11}) cluster_.crash_machine(*owners[slot], CrashMode::kPowerLoss);
  for (int index = 0; index < kWriterCount; ++index)
    get_gateway(index).process->spawn(run_increments(get_gateway(index), kIncrementCount));
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ == kWriterCount; }, 120s));
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), kWriterCount * kIncrementCount);
  for (const int slot : {0, 11}) cluster_.start_machine(*owners[slot]);
}

TEST_F(ConditionalWriteTest, ManyIncrementsOfOneKeyAllGetAnAnswer) {
  constexpr int kWriterCount = 32;
  for (int index = 0; index < kWriterCount; ++index)
    get_gateway(index).process->spawn(run_increments(get_gateway(index), 2));
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ == kWriterCount; }, 3s));
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), 2 * kWriterCount);
}

TEST_F(ConditionalWriteTest, ManyWritersWhoseConditionsAlwaysHoldAllSucceed) {
  constexpr int kWriterCount = 150;
  for (int index = 0; index < kWriterCount; ++index)
    get_gateway(index).process->spawn(replace_any_number(get_gateway(index), index + 1));
  EXPECT_TRUE(cluster_.wait_until([&] { return finished_count_ == kWriterCount; }, 10s));
}

TEST_F(ConditionalWriteTest, ContinualFencesDoNotFailTheWrite) {
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"scratch", 78}));
  cluster_.get_operator().process->spawn(mark_bucket_repeatedly(BucketId{78}));
  start_creation(1);
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ > 0; }, 30s));
  EXPECT_TRUE(creation_status_) << creation_status_.error().message;
}

TEST_F(ConditionalWriteTest, ProposalWithSevenPiecesDoesNotReplaceASavedVersion) {
  ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), 0, 1)));
  cluster_.simulator.run_for(1s);
  for (const int slot : {10, 11}) cluster_.crash_machine(get_owner(slot), CrashMode::kKill);
  replaced_number_ = 1;
  ASSERT_TRUE(interrupt_proposal(2));
  cluster_.simulator.run_for(1s);
  for (const int slot : {1, 2, 3}) cluster_.replace_disk(get_owner(slot), {});
  for (const int slot : {1, 2, 3, 10, 11}) cluster_.start_machine(get_owner(slot));
  ASSERT_TRUE(wait_for_all_owners());
  ASSERT_EQ(run_on_gateway(read_number(get_gateway(0))), 1);

  const Status status = run_on_gateway(replace_number(get_gateway(0), 1, 3));
  EXPECT_TRUE(status) << status.error().message;
  EXPECT_TRUE(run_on_gateway(get_gateway(0).client->open_object(get_key(), {})));
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), 3);
}

TEST_F(ConditionalWriteTest, ReadShowsTheOutcomeOfAFailedWriteSoonAfterTheOutage) {
  for (Duration delay = 1ms; finished_count_ == 0 || !creation_status_; delay += 1ms) {
    key_name_ = std::to_string(delay.count());
    start_creation(1);
    cluster_.simulator.run_for(delay);
    for (const int slot : {0, 1, 2}) cluster_.crash_machine(get_owner(slot), CrashMode::kKill);
    ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ > 0; }, 30s));
    for (const int slot : {0, 1, 2}) cluster_.start_machine(get_owner(slot));
    ASSERT_TRUE(wait_for_all_owners());
    cluster_.simulator.run_for(5s);
    const int number = run_on_gateway(read_number(get_gateway(0))).value();
    EXPECT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, 2)));
  }
}

TEST_F(ConditionalWriteTest, ReadShowsTheOutcomeOfACancelledWriteSoon) {
  for (Duration delay = 1ms; finished_count_ == 0; delay += 1ms) {
    key_name_ = std::to_string(delay.count());
    run_on_gateway(cancel_creation(get_gateway(0), delay));
    cluster_.simulator.run_for(2s);
    const int number = run_on_gateway(read_number(get_gateway(0))).value();
    EXPECT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, 2))) << key_name_;
  }
}

TEST_F(ConditionalWriteTest, CrashAtAnyStepLeavesTheKeyWritable) {
  for (Duration delay = 500us; interrupt_creation(delay); delay += 500us) {
    expect_one_creation();
    key_name_ = std::to_string(delay.count());
  }
  EXPECT_GT(path_counts_["conditional write completes another"], 0);
}

TEST_F(ConditionalWriteTest, CheckpointAtAnyStepDoesNotFailTheWrite) {
  pause_creations_for_checkpoints();
}

TEST_F(ConditionalWriteTest, CrashAtAnyStepAndThenACheckpointLeaveTheKeyWritableOnTenOwners) {
  for (Duration delay = 500us;; delay += 500us) {
    start_checkpoint();
    if (!interrupt_creation(delay)) break;
    finish_checkpoint();
    for (const int slot : {0, 11}) cluster_.crash_machine(get_owner(slot), CrashMode::kKill);
    expect_one_creation();
    for (const int slot : {0, 11}) cluster_.start_machine(get_owner(slot));
    ASSERT_TRUE(wait_for_all_owners());
  }
  EXPECT_GT(path_counts_["conditional write completes another"], 0);
}

// The stopped owner holds the checkpoint back while the write horizon passes the creation.
TEST_F(ConditionalWriteTest, ExpiredProposalNeedsNoCheckpoint) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "6s"}));
  Machine& owner = get_owner(11);
  for (Duration delay = 1ms;; delay += 1ms) {
    ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object(get_key())));
    cluster_.crash_machine(owner, CrashMode::kPowerLoss);
    cluster_.simulator.run_for(1s);
    if (!interrupt_creation(delay)) break;
    const Epoch epoch = cluster_.get_map().epoch;
    // The deletions keep the horizon advancing.
    for (int count = 0; count < 30 && cluster_.get_map().header.write_horizon <= epoch; ++count) {
      ASSERT_TRUE(run_on_gateway(get_gateway(0).client->delete_object({kBucket, "garbage"})));
      cluster_.simulator.run_for(1s);
    }
    expect_one_creation();
    cluster_.start_machine(owner);
    cluster_.simulator.run_for(3s);
  }
  cluster_.start_machine(owner);
  EXPECT_GT(path_counts_["conditional write renews another"], 0);
}

TEST_F(ConditionalWriteTest, CollectedDeletionOfACreationIsNotUndone) {
  start_checkpoint();
  ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), 0, 1)));
  // A DELETE from before the horizon that overlaps the creation.
  const Epoch epoch = cluster_.get_map().header.write_horizon - 1;
  const WriteId id{1, 1};
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot)
    store_record(slot, {id, epoch, get_key(), {}, Version{{epoch, UINT64_MAX / 2, id}, true}});
  finish_checkpoint();
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(run_on_gateway(replace_number(get_gateway(0), 0, 2)));
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), 2);
}

TEST_F(ConditionalWriteTest, CommitOnlyOnAReturningDiskAllowsNoSecondCreation) {
  return_disk_after_two_creations();
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))).value(), 1);
  EXPECT_TRUE(has_error_code(run_on_gateway(replace_number(get_gateway(0), 0, 3)),
                             ErrorCode::kConditionFailed));
  EXPECT_TRUE(run_on_gateway(replace_number(get_gateway(0), 1, 3)));
}

// A cluster with data of format 2 serves at feature version 3 until it is upgraded.
class OldCreationTest : public ConditionalWriteTest {
 protected:
  OldCreationTest() : ConditionalWriteTest(kFeatureVersion3) {}

  // Stores what a gateway of release 0.2 leaves if it crashes after its proposal: a creation
  // without a guard, whose base the checkpoint then collects. Returns the commit that it would
  // send.
  WriteRecord leave_unguarded_proposal(int acceptance_count) {
    start_checkpoint();
    const Epoch epoch = cluster_.get_map().epoch;
    const WallTime time = get_gateway(0).process->get_wall_time();
    const std::uint64_t time_us = time.time_since_epoch() / 1us;
    const WriteRecord stage{{time_us, 1}, epoch, get_key()};
    const auto tombstone = get_store(0).find_highest_version({get_group(), 0}, get_key());
    WriteRecord write = stage;
    assign_derived_tag(write.version.emplace(Version{.attributes = {"1", time}}),
                       WriteKind::kConditional, tombstone.value().value().record.version->tag,
                       {time_us / 1000, write.id});
    const auto make_register = [&](Register kind, WriteId id, ObjectAttributes attributes) {
      const Version version{{epoch, 1, id}, true, std::move(attributes)};
      return WriteRecord{id, epoch, make_register_key(get_key(), kind), {}, version};
    };
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      store_record(slot, stage);
      store_record(slot, make_register(Register::kPromise, {time_us, 2}, {}));
      if (slot >= acceptance_count) continue;
      store_record(slot, make_register(Register::kAcceptance, {time_us, 3},
                                       encode_acceptance({write, 1, {write.id}})));
    }
    finish_checkpoint();
    cluster_.simulator.run_for(200ms);
    return write;
  }
};

TEST_F(OldCreationTest, UnguardedProposalAndThenACheckpointLeaveTheKeyWritable) {
  for (const int acceptance_count : {1, 8, 12}) {
    key_name_ = std::to_string(acceptance_count);
    leave_unguarded_proposal(acceptance_count);
    expect_one_creation();
  }
  EXPECT_GT(path_counts_["conditional write is void after a checkpoint"], 1);
}

TEST_F(OldCreationTest, UnguardedCommitOnOneStoppedOwnerAllowsNoSecondCreation) {
  store_record(11, leave_unguarded_proposal(kSlotCount));
  cluster_.crash_machine(get_owner(11), CrashMode::kKill);
  EXPECT_TRUE(has_error_code(run_on_gateway(replace_number(get_gateway(0), 0, 2)),
                             ErrorCode::kUnavailable));
  cluster_.start_machine(get_owner(11));
  ASSERT_TRUE(wait_for_all_owners());
  EXPECT_TRUE(has_error_code(run_on_gateway(replace_number(get_gateway(0), 0, 2)),
                             ErrorCode::kConditionFailed));
  EXPECT_TRUE(run_on_gateway(replace_number(get_gateway(0), 1, 3)));
}

TEST_F(OldCreationTest, CrashAtAnyStepAndThenACheckpointLeaveTheKeyWritable) {
  interrupt_creations_before_checkpoints();
}

TEST_F(OldCreationTest, CheckpointAtAnyStepDoesNotFailTheWrite) {
  pause_creations_for_checkpoints();
}

TEST_F(ConditionalWriteTest, CreationDuringACheckpointSurvivesTheLossOfNineIndexes) {
  lose_indexes_after_creation(9);
  ASSERT_TRUE(wait_for_all_owners());
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))).value(), 1);
}

TEST_F(ConditionalWriteTest, OneOwnerThatMissedACreationDoesNotMakeTheOthersDropIt) {
  lose_indexes_after_creation(11);
  ASSERT_TRUE(wait_for_all_owners());
  EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))).value(), 1);
}

TEST_F(ConditionalWriteTest, VersionsAndDatesAdvanceAcrossCollections) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  int number = 0;
  for (const int next_number : {1, 2, 0, 3, 0, 4}) {
    ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, next_number)));
    number = next_number;
    wait_for_collection();
    EXPECT_EQ(run_on_gateway(read_number(get_gateway(0))), number);
  }
  const auto read_attributes = [&] {
    return run_on_gateway(get_gateway(0).client->get_record(get_key())).value().version->attributes;
  };
  const auto date = std::chrono::floor<std::chrono::seconds>(read_attributes().modification_time);
  get_gateway(0).process->shift_wall_clock(-10min);
  ASSERT_TRUE(run_on_gateway(replace_number(get_gateway(0), number, 5)));
  EXPECT_TRUE(is_modified_since(read_attributes(), date));
}

}  // namespace
}  // namespace dodeca
