#include "simulation/cluster/scenarios/reads/witness_scenario.h"

namespace dodeca {
namespace {

// No gateway has a cache. `copying_writer_` sends its copies to the homes, unlike `writer_`.
class CopyScenarioTest : public WitnessScenario {
 protected:
  CopyScenarioTest() : WitnessScenario(make_options(VersionSource::kHome)) {}

  // Returns whether the monitors have confirmed the copy.
  bool read_once() {
    const std::uint64_t initial_count = count_confirmed_reads();
    EXPECT_TRUE(run_operation(kGet, reader_));
    return count_confirmed_reads() > initial_count;
  }
  MachineList list_other_owners() {
    MachineList owners = list_owners(0, kSlotCount);
    std::erase(owners, &get_home());
    return owners;
  }

  const std::uint64_t key_hash_ = compute_long_key_hash(cluster_.workload.get_key(0));
  Machine& copying_writer_ = *cluster_.get_gateways()[1];
};

TEST_F(CopyScenarioTest, FirstReadOfAWriteAsksOnlyTheHome) {
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(run_operation(kPut, copying_writer_));
    run_for(100ms);
    EXPECT_TRUE(read_once());
  }
}

// The monitors remember 8 announcements, so only the home can bridge these.
TEST_F(CopyScenarioTest, HomeAdvancesTheMarkPastWritesOfOtherKeys) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(run_operation(kPut, writer_, kOtherKey));
    run_for(500ms);
  }
  run_for(1s);
  ASSERT_TRUE(read_until_confirmed(kOtherKey));
  EXPECT_TRUE(read_once());
}

TEST_F(CopyScenarioTest, HomeDoesNotAdvanceTheMarkPastAWriteOfItsKey) {
  run_for(2s);
  ASSERT_TRUE(run_operation(kPut, writer_));
  run_for(2s);
  EXPECT_FALSE(read_once());
}

TEST_F(CopyScenarioTest, HomeDoesNotAdvanceTheMarkOverAGap) {
  run_for(2s);
  cluster_.set_paused(get_home(), true);
  ASSERT_TRUE(run_operation(kPut, writer_));
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(run_operation(kPut, writer_, kOtherKey));
  cluster_.set_paused(get_home(), false);
  run_for(5s);
  ASSERT_TRUE(read_until_confirmed(kOtherKey));
  EXPECT_FALSE(read_once());
}

TEST_F(CopyScenarioTest, DelayedMarkDoesNotPassAWriteThatTheHomeHasSeen) {
  run_for(2s);
  const GetCopyResponse old = call_machine(get_home(), GetCopyRequest{key_hash_}).value();
  ASSERT_TRUE(run_operation(kPut, writer_));
  run_for(2s);
  ASSERT_TRUE(call_machine(get_home(), PutCopyRequest{key_hash_, {}, *old.tag, old.mark}));
  EXPECT_FALSE(read_once());
}

TEST_F(CopyScenarioTest, MarkOfAHigherVersionDoesNotVouchForTheCopy) {
  const GetCopyResponse old =
      call_machine(get_home(), GetCopyRequest{key_hash_, {}, kMaxCopySize}).value();
  ASSERT_TRUE(run_operation(kPut, copying_writer_));
  run_for(100ms);
  const GetCopyResponse next = call_machine(get_home(), GetCopyRequest{key_hash_}).value();
  ASSERT_TRUE(
      call_machine(get_home(), PutCopyRequest{key_hash_, next.tag, *old.tag, {}, {}, old.copy}));
  ASSERT_TRUE(call_machine(get_home(), PutCopyRequest{key_hash_, {}, *next.tag, next.mark}));
  EXPECT_FALSE(read_once());
}

// The owners reply before the write, and the reader gets their replies after its announcement.
TEST_F(CopyScenarioTest, WriteDuringTheValidationOfACopyFollowsItsMark) {
  ASSERT_TRUE(run_operation(kPut, writer_));
  ASSERT_FALSE(read_once());  // The home gets this version without a mark.
  run_for(100ms);
  const auto partition =
      cluster_.add_partition({{&reader_}, list_other_owners(), Partition::Direction::kInbound});
  read_concurrently(0, 250ms);
  cluster_.workload.start_operation({kPut, &writer_, 0, 100});
  run_for(100ms);
  read_concurrently(kOtherKey, 50ms);  // Its round receives the announcement.
  cluster_.remove_partition(partition);
  wait_for_operations();
  run_for(100ms);
  EXPECT_FALSE(read_once());
}

// The higher write is announced before the cursors of the lower one's commit, and commits later.
TEST_F(CopyScenarioTest, CommitBesideAStagedWriteMakesNoMark) {
  ASSERT_TRUE(run_operation(kPut, copying_writer_));
  const MachineList owners = list_other_owners();
  const MachineList three_owners(owners.begin(), owners.begin() + 3);
  const auto probe_partition = cluster_.add_partition({{&copying_writer_}, monitors_});
  cluster_.workload.start_operation({kPut, &copying_writer_, 0, 100});
  run_for(10ms);
  const auto stage_partition = cluster_.add_partition({{&writer_}, three_owners});
  cluster_.workload.start_operation({kPut, &writer_, 0, 100});
  run_for(10ms);
  cluster_.remove_partition(probe_partition);
  ASSERT_TRUE(cluster_.wait_until([&] { return cluster_.workload.get_pending_count() == 1; }, 1s));
  run_for(10ms);
  cluster_.remove_partition(stage_partition);
  wait_for_operations();
  ASSERT_EQ(cluster_.workload.get_failure_count(), 0);
  ASSERT_TRUE(run_operation(kGet, writer_));
  EXPECT_FALSE(read_once());
}

TEST_F(CopyScenarioTest, CorruptCopyIsReplaced) {
  for (const bool corrupts_record : {false, true}) {
    GetCopyResponse stored =
        call_machine(get_home(), GetCopyRequest{key_hash_, {}, kMaxCopySize}).value();
    Buffer& bytes = corrupts_record ? stored.copy->record : stored.copy->content.front();
    bytes = Buffer::copy_from(bytes.get_view());
    bytes.get_mutable_data()[bytes.size() - 1] ^= 1;
    ASSERT_TRUE(call_machine(
        get_home(),
        PutCopyRequest{key_hash_, stored.tag, *stored.tag, stored.mark, {}, stored.copy}));
    EXPECT_FALSE(read_once());
    EXPECT_TRUE(read_until_confirmed());
  }
  EXPECT_EQ(path_counts_["reader rejects a corrupt copy"], 2);
}

TEST_F(CopyScenarioTest, ReadOfADeletedKeyRemovesItsCopy) {
  ASSERT_TRUE(run_operation(kDelete, writer_));
  EXPECT_FALSE(read_once());
  run_for(10ms);
  EXPECT_FALSE(call_machine(get_home(), GetCopyRequest{key_hash_}).value().tag);
}

TEST_F(CopyScenarioTest, FrozenOrStoppedHomeDelaysAReadOnlyBriefly) {
  for (const bool is_frozen : {true, false}) {
    Machine& home = get_home();
    is_frozen ? cluster_.set_paused(home, true) : cluster_.crash_machine(home, CrashMode::kKill);
    for (int index = 0; index < 20; ++index) {
      read_concurrently(0, 50ms);
      ASSERT_EQ(cluster_.workload.get_pending_count(), 0) << index;
    }
    EXPECT_TRUE(read_until_confirmed());  // From the second home.
    is_frozen ? cluster_.set_paused(home, false) : cluster_.start_machine(home);
    run_for(5s);
    EXPECT_TRUE(read_until_confirmed());
  }
  EXPECT_EQ(cluster_.workload.get_failure_count(), 0);
}

// The gateway's map still names the former home, which has the outdated copy and its mark.
TEST_F(CopyScenarioTest, ReplacedHomeServesNoOutdatedCopy) {
  Machine& former_home = get_home();
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"urgent_down_out_timeout", "5s"}));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"down_out_timeout", "10s"}));
  freeze_map(reader_);
  // The reader is not healthy, so its reads may fail.
  cluster_.add_partition({{&reader_}, {&writer_}});
  MachineList others = cluster_.list_machines();
  std::erase(others, &reader_);
  cluster_.add_partition({{&former_home}, others});
  ASSERT_TRUE(cluster_.wait_until([&] { return &get_home() != &former_home; }, 60s));
  ASSERT_TRUE(run_operation(kPut, copying_writer_));
  const std::uint64_t initial_count = count_confirmed_reads();
  for (int index = 0; index < 4; ++index) run_operation(kGet, reader_);
  EXPECT_EQ(count_confirmed_reads(), initial_count);
}

}  // namespace
}  // namespace dodeca
