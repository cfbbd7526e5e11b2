#include "simulation/cluster/scenarios/reads/witness_scenario.h"

#include "protocol/recovery_protocol.h"

namespace dodeca {
namespace {

const auto kSources = testing::Values(VersionSource::kCache, VersionSource::kHome);

class WitnessScenarioTest : public WitnessScenario,
                            public testing::WithParamInterface<VersionSource> {
 protected:
  WitnessScenarioTest() : WitnessScenario(make_options(GetParam())) {}
};

INSTANTIATE_TEST_SUITE_P(Sources, WitnessScenarioTest, kSources);

TEST_P(WitnessScenarioTest, EveryKindOfWriteMakesTheVersionDirty) {
  for (Machine* gateway : {&writer_, &reader_}) {
    ASSERT_TRUE(run_operation(kPut, *gateway));
    EXPECT_TRUE(read_until_confirmed());
    ASSERT_TRUE(run_operation(kDelete, *gateway));
    EXPECT_FALSE(read_until_confirmed());
    ASSERT_TRUE(run_operation(kPut, *gateway));
    EXPECT_TRUE(read_until_confirmed());
  }
}

TEST_P(WitnessScenarioTest, WritesOfOtherKeysAndNewMapsLeaveTheVersionClean) {
  const std::uint64_t initial_count = count_confirmed_reads();
  for (std::uint64_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(run_operation(kPut, writer_, kOtherKey));
    ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{fmt::format("b{}", index), 10 + index}));
    ASSERT_TRUE(run_operation(kGet, reader_));
  }
  EXPECT_EQ(count_confirmed_reads() - initial_count, 20);
}

TEST_P(WitnessScenarioTest, RestartOfOneMonitorLeavesTheVersionClean) {
  // A feed counts only for versions that became clean after its start, and SetUp awaits only 3.
  run_for(1s);
  ASSERT_TRUE(run_operation(kPut, writer_));
  run_for(1s);
  ASSERT_TRUE(read_until_confirmed());
  cluster_.crash_machine(*monitors_[4], CrashMode::kKill);
  cluster_.start_machine(*monitors_[4]);
  run_for(3s);
  const std::uint64_t initial_count = count_confirmed_reads();
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(run_operation(kGet, reader_));
  EXPECT_EQ(count_confirmed_reads() - initial_count, 5);
}

TEST_P(WitnessScenarioTest, ReadsStopWaitingForFrozenMonitorsAndResume) {
  for (Machine* monitor : monitors_) cluster_.set_paused(*monitor, true);
  ASSERT_TRUE(run_operation(kGet, reader_));
  read_concurrently(0, 5ms);
  EXPECT_EQ(cluster_.workload.get_pending_count(), 0);
  for (Machine* monitor : monitors_) cluster_.set_paused(*monitor, false);
  run_for(3s);
  EXPECT_TRUE(read_until_confirmed());
}

// Each iteration of its event loop exceeds the timeout of a confirmation.
TEST_P(WitnessScenarioTest, OverloadedReaderDoesNotFallBackToTheOwners) {
  run_for(1s);
  const std::uint64_t initial_count = count_confirmed_reads();
  // The second read has to wait for the next round.
  read_concurrently(0, 1us);
  read_concurrently(0, 1us);
  for (int index = 0; index < 20; ++index) {
    cluster_.set_paused(reader_, true);
    run_for(30ms);
    cluster_.set_paused(reader_, false);
    run_for(1us);
  }
  wait_for_operations();
  EXPECT_EQ(count_confirmed_reads() - initial_count, 2);
}

// The first parameter is the number of owners that have the staged write while the reader
// validates.
class PartialStageTest : public WitnessScenario,
                         public testing::WithParamInterface<std::tuple<int, VersionSource>> {
 protected:
  PartialStageTest() : WitnessScenario(make_options(std::get<VersionSource>(GetParam()))) {}
};

INSTANTIATE_TEST_SUITE_P(Witness, PartialStageTest,
                         testing::Combine(testing::Values(6, 7), kSources));

TEST_P(PartialStageTest, ValidationDuringTheStageDoesNotHideTheWrite) {
  const auto write_partition =
      cluster_.add_partition({{&writer_}, list_owners(std::get<int>(GetParam()), 12)});
  cluster_.add_partition({{&reader_}, list_owners(0, 6)});
  cluster_.workload.start_operation({kPut, &writer_, 0, 100});
  run_for(20ms);
  for (int index = 0; index < 5; ++index) read_concurrently(0, 80ms);
  ASSERT_EQ(cluster_.workload.get_pending_count(), 1);
  cluster_.remove_partition(write_partition);
  wait_for_operations();
  ASSERT_EQ(cluster_.workload.get_failure_count(), 0);
  // 6 owners suffice only for the outdated version.
  EXPECT_FALSE(run_operation(kGet, reader_));
}

TEST_P(WitnessScenarioTest, WriteDuringAValidationLeavesTheVersionDirty) {
  ASSERT_TRUE(run_operation(kPut, reader_, kOtherKey));
  run_for(1s);
  const auto partition =
      cluster_.add_partition({{&reader_}, cluster_.get_nodes(), Partition::Direction::kInbound});
  read_concurrently(kOtherKey, 250ms);
  cluster_.workload.start_operation({kPut, &writer_, kOtherKey, 100});
  run_for(100ms);
  read_concurrently(0, 50ms);  // Its round receives the announcement.
  cluster_.remove_partition(partition);
  wait_for_operations();
  ASSERT_TRUE(run_operation(kGet, reader_));
  EXPECT_TRUE(read_until_confirmed(kOtherKey));
}

// It is the only monitor in the quorums of both the writer and the reader.
TEST_P(WitnessScenarioTest, RestartedMonitorDoesNotVouchForAnOlderVersion) {
  // This version becomes clean after every feed has started.
  run_for(1s);
  ASSERT_TRUE(run_operation(kPut, writer_));
  run_for(1s);
  ASSERT_TRUE(read_until_confirmed());
  cluster_.add_partition({{&writer_}, list_monitors(3, 5)});
  cluster_.add_partition({{&reader_}, list_monitors(1, 3)});
  ASSERT_TRUE(run_operation(kPut, writer_));
  cluster_.crash_machine(*monitors_[0], CrashMode::kKill);
  cluster_.start_machine(*monitors_[0]);
  run_for(5s);
  EXPECT_TRUE(read_until_confirmed());
}

TEST_P(WitnessScenarioTest, DroppedAnnouncementIsNoticed) {
  ASSERT_TRUE(run_operation(kPut, writer_));
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(run_operation(kPut, writer_, kOtherKey));
  EXPECT_TRUE(read_until_confirmed());
  EXPECT_GE(path_counts_["feed restarts after a gap"], 3);
}

// The reader, 2 monitors and the owners of the other group miss the change of the voters.
TEST_P(WitnessScenarioTest, QuorumOfFormerVotersConfirmsNothing) {
  MachineList old_side = cluster_.get_nodes();
  std::erase_if(old_side,
                [&](Machine* node) { return std::ranges::count(list_owners(0, 12), node); });
  ASSERT_EQ(old_side.size(), kSlotCount);
  old_side.insert(old_side.end(), {monitors_[0], monitors_[1]});
  MachineList new_side = cluster_.list_machines();
  std::erase(new_side, &reader_);
  new_side.push_back(&cluster_.get_operator());
  cluster_.add_partition({old_side, new_side});
  freeze_map(reader_);
  run_for(3s);
  add_two_monitors(old_side);
  cluster_.add_partition({{&reader_}, list_monitors(3, 5)});
  cluster_.add_partition({{&writer_}, {monitors_[2]}});
  // Unlike the workload's, this write does not assume that the cluster has 5 monitors.
  ASSERT_TRUE(cluster_.simulator.run_task(
      *writer_.process, writer_.client->delete_object(cluster_.workload.get_key(0))));
  const std::uint64_t initial_count = count_confirmed_reads();
  for (int index = 0; index < 12; ++index) run_operation(kGet, reader_);
  EXPECT_EQ(count_confirmed_reads(), initial_count);
}

TEST_P(WitnessScenarioTest, WriterCannotAnnounceToFormerVoters) {
  // A write in progress, whose gateway therefore does not wait for a recent map.
  const std::unique_ptr<ObjectWriter> write =
      writer_.client->begin_write(cluster_.workload.get_key(0));
  ASSERT_TRUE(cluster_.simulator.run_task(*writer_.process, write->append(Buffer("new"))));
  freeze_map(writer_);
  add_two_monitors({});
  cluster_.add_partition({{&writer_}, list_monitors(3, 5)});
  cluster_.add_partition({{&reader_}, list_monitors(0, 3)});
  ASSERT_TRUE(read_until_confirmed());
  EXPECT_FALSE(cluster_.simulator.run_task(*writer_.process, write->commit({})));
  EXPECT_TRUE(run_operation(kGet, reader_));
}

// The last two monitors lack the announcement, and become a majority.
TEST_P(WitnessScenarioTest, MarkOfFormerVotersCountsForNothing) {
  ASSERT_TRUE(run_operation(kPut, writer_, kOtherKey));
  const auto partition = cluster_.add_partition({{&writer_}, list_monitors(3, 5)});
  ASSERT_TRUE(run_operation(kPut, writer_));
  cluster_.crash_machine(writer_, CrashMode::kKill);
  cluster_.remove_partition(partition);
  for (Machine* monitor : list_monitors(0, 2)) {
    ASSERT_FALSE(cluster_.call_leader(RemoveMonitorRequest{monitor->name}).value().refusal);
    run_for(3s);
  }
  // Starts the feeds of the new voters.
  ASSERT_TRUE(read_until_confirmed(kOtherKey));
  run_for(2s);
  EXPECT_TRUE(read_until_confirmed());
}

// The recovery was interrupted, so the owners still have the map of the old monitors.
TEST_P(WitnessScenarioTest, SealedOwnersFailTheSealCheck) {
  for (const Machine* node : cluster_.get_nodes()) {
    if (node->rack <= "r04") continue;
    ASSERT_TRUE(call_machine(
        *node, SurveyNodeRequest{cluster_.get_map().header.placement_id, Epoch{1} << 40}));
  }
  EXPECT_FALSE(read_until_confirmed());
}

// The leader is cut off as it commits, so the followers hold the entry without having applied it.
class UnappliedEntryTest : public WitnessScenario {
 protected:
  static ClusterOptions make_rebuild_options() {
    ClusterOptions options = make_options(VersionSource::kCache);
    options.settings = {{"down_out_timeout", "10s"}, {"urgent_down_out_timeout", "5s"}};
    return options;
  }
  UnappliedEntryTest() : WitnessScenario(make_rebuild_options()) {}

  int count_confirmations_after(std::function<bool(const ClusterMap&)> predicate) {
    const ClusterMap map = cluster_.get_map();
    cluster_.crash_machine(cluster_.get_node(map.groups[0].slots[0].owner), CrashMode::kKill);
    cluster_.add_map_observer([=, this](const ClusterMap& previous, const ClusterMap& next) {
      if (predicate(next) && !predicate(previous))
        cluster_.add_partition({{&cluster_.get_leader()}});
    });
    EXPECT_TRUE(cluster_.wait_until([&] { return predicate(cluster_.get_map()); }, 60s));
    const PollFeedRequest request{.placement_id = map.header.placement_id,
                                  .witness_epoch = map.header.witness_epoch,
                                  .ownership_epoch = get_ownership_epoch(map, GroupId{})};
    return std::ranges::count_if(monitors_, [&](const Machine* monitor) {
      if (monitor == &cluster_.get_leader()) return false;
      EXPECT_LT(call_machine(*monitor, ProbeRequest{}).value().epoch, cluster_.get_map().epoch);
      return call_machine(*monitor, request).value().confirms_map;
    });
  }
};

TEST_F(UnappliedEntryTest, WitnessConfirmsAMapWithTheSameOwners) {
  const NodeId owner = cluster_.get_map().groups[0].slots[0].owner;
  EXPECT_EQ(count_confirmations_after([=](const auto& map) { return !map.get_node(owner).is_up; }),
            4);
}

TEST_F(UnappliedEntryTest, WitnessDoesNotConfirmReplacedOwners) {
  const NodeId owner = cluster_.get_map().groups[0].slots[0].owner;
  EXPECT_LE(count_confirmations_after(
                [=](const auto& map) { return map.groups[0].slots[0].owner != owner; }),
            2);
}

class WitnessConcurrencyTest : public WitnessScenario {
 protected:
  WitnessConcurrencyTest()
      : WitnessScenario({.gateway_count = 3, .cache_bytes = 1 << 20, .shares_cache = true}) {}
  void SetUp() override { ASSERT_TRUE(run_operation(kPut, writer_)); }
};

TEST_F(WitnessConcurrencyTest, OnlyConcurrentReadsOfSlowOwnersWaitForTheMonitors) {
  constexpr int kBurstCount = 20;
  constexpr int kReadsPerBurst = 16;
  const auto run_bursts = [&](Duration latency) {
    cluster_.simulator.get_network().get_options().latency = {latency, latency};
    for (int burst = 0; burst < kBurstCount; ++burst) {
      for (int index = 0; index < kReadsPerBurst; ++index) {
        cluster_.workload.start_operation({kGet, cluster_.get_gateways()[index % 2], 0});
      }
      wait_for_operations();
    }
  };
  run_for(1s);
  run_bursts(100us);
  EXPECT_EQ(path_counts_["witness begins a round"], 0);
  run_bursts(1ms);
  EXPECT_GE(count_confirmed_reads(), (kBurstCount - 5) * (kReadsPerBurst - 3));
  EXPECT_LE(path_counts_["witness begins a round"], kBurstCount + 2);
  EXPECT_FALSE(read_until_confirmed());
}

}  // namespace
}  // namespace dodeca
