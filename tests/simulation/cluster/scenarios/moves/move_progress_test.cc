#include "map/availability.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

bool wait_for_idle_rebalance(ScriptedCluster& cluster, Duration timeout) {
  return cluster.wait_until(
      [&] { return cluster.get_map().header.rebalance_state == RebalanceState::kIdle; }, timeout);
}

template <class T>
T run_client_task(ScriptedCluster& cluster, Task<T> task) {
  return cluster.simulator.run_task(*cluster.get_operator().process, std::move(task));
}

Result<ObjectAttributes> revise_tags(ScriptedCluster& cluster, const std::string& name) {
  ObjectClient& client = *cluster.get_operator().client;
  const Result<WriteRecord> base =
      run_client_task(cluster, client.get_record(cluster.make_key(name)));
  DODECA_RETURN_IF_ERROR(base);
  return run_client_task(cluster, client.revise_version(*base, RevisionKind::kTags,
                                                        [](ObjectAttributes&) { return true; }));
}

// Each piece costs the disk one request, and the destinations together ask for 38 s of them at
// once.
class SlowSourceTest : public testing::Test {
 protected:
  static constexpr int kObjectCount = 192;
  static constexpr DeviceModel kDevice{200ms, 200'000'000};
  static constexpr Duration kTransferDuration = kObjectCount * 200ms;

  SlowSourceTest() {
    for (int index = 0; index < kObjectCount; ++index) {
      EXPECT_TRUE(cluster_.put_object(std::to_string(index), 800));
    }
    for (int index = 0; index < 19; ++index) cluster_.add_node("r01");
    cluster_.simulator.run_for(5s);
  }

  ScriptedCluster cluster_{{.group_count = 128}};
  Machine& node_ = *cluster_.get_nodes()[0];
};

TEST_F(SlowSourceTest, DrainReadsNoPieceTwice) {
  node_.disk->get_options().device = kDevice;
  const std::uint64_t read_count = node_.disk->get_counters().read_count;
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, node_));
  EXPECT_TRUE(wait_for_idle_rebalance(cluster_, 2 * kTransferDuration));
  EXPECT_LE(node_.disk->get_counters().read_count - read_count, kObjectCount);
}

TEST_F(SlowSourceTest, RebuildReadsNoPieceTwice) {
  for (int index = 1; index < kSlotCount; ++index) {
    cluster_.get_nodes()[index]->disk->get_options().device = kDevice;
  }
  const SimulatedDiskCounters& counters = cluster_.get_nodes()[1]->disk->get_counters();
  const std::uint64_t read_count = counters.read_count;
  cluster_.destroy_machine(node_);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, node_));
  EXPECT_TRUE(cluster_.wait_for_all_pieces(2 * kTransferDuration));
  EXPECT_LE(counters.read_count - read_count, kObjectCount);
}

// The throttle makes each copy take seconds, and most of them wait for one of the running ones.
class QueuedCopyTest : public testing::Test {
 protected:
  QueuedCopyTest() {
    for (int index = 0; index < 64; ++index) {
      EXPECT_TRUE(cluster_.put_object(std::to_string(index), 400 << 10));
    }
    cluster_.simulator.run_for(3s);
    EXPECT_TRUE(cluster_.call_leader(ThrottleRebalanceRequest{100 << 10}));
    EXPECT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
    cluster_.simulator.run_for(2s);
  }

  void expect_drain_without_stall() {
    while (!wait_for_idle_rebalance(cluster_, 500ms)) {
      ASSERT_EQ(cluster_.get_health_check("MOVE_STALLED").message, "");
      ASSERT_LT(cluster_.simulator.get_time(), deadline_);
    }
  }

  ScriptedCluster cluster_{{.group_count = 16}};
  Machine& source_ = *cluster_.get_nodes()[0];
  Machine& destination_ = cluster_.add_node(source_.rack);
  TimePoint deadline_ = cluster_.simulator.get_time() + 5min;
};

TEST_F(QueuedCopyTest, WaitForALeaseIsNoStall) {
  const NodeSelector selector{.nodes = {source_.name}};
  cluster_.crash_machine(source_, CrashMode::kKill);
  cluster_.simulator.run_for(1s);
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  cluster_.simulator.run_for(10s);
  cluster_.start_machine(source_);
  cluster_.simulator.run_for(3s);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  expect_drain_without_stall();
}

TEST_F(QueuedCopyTest, RestartOfTheSourceIsNoStall) {
  cluster_.crash_machine(source_, CrashMode::kKill);
  cluster_.simulator.run_for(1s);
  cluster_.start_machine(source_);
  expect_drain_without_stall();
}

TEST_F(QueuedCopyTest, StallEndsWithThePartition) {
  const auto partition = cluster_.add_partition({{&source_}, {&destination_}});
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(cluster_.get_health_check("MOVE_STALLED").message, HasSubstr("cannot copy from"));
  cluster_.remove_partition(partition);
  const std::uint64_t moved_bytes = cluster_.get_status().traffic.moved_bytes;
  for (int count = 0; count < 60 && cluster_.get_status().traffic.moved_bytes == moved_bytes;
       ++count) {
    cluster_.simulator.run_for(500ms);
  }
  cluster_.simulator.run_for(3s);
  expect_drain_without_stall();
}

// One group with one object, and a spare node in the rack of the first node.
class MoveProgressTest : public testing::Test {
 protected:
  static constexpr std::size_t kObjectSize = 8 << 20;

  MoveProgressTest() {
    EXPECT_TRUE(cluster_.put_object("object", kObjectSize));
    cluster_.simulator.run_for(3s);
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& source_ = *cluster_.get_nodes()[0];
  Machine& destination_ = cluster_.add_node(source_.rack);
};

TEST_F(MoveProgressTest, MoveWaitsForALeasedDestination) {
  const NodeSelector selector{.nodes = {destination_.name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.get_status().traffic.moved_bytes, 0);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  EXPECT_TRUE(wait_for_idle_rebalance(cluster_, 10s));
}

TEST_F(MoveProgressTest, StatusNamesASourceThatTheDestinationCannotReach) {
  const auto partition = cluster_.add_partition({{&source_}, {&destination_}});
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  cluster_.simulator.run_for(15s);
  EXPECT_THAT(cluster_.get_health_check("MOVE_STALLED").message,
              HasSubstr(destination_.name + " cannot copy from " + source_.name));
  EXPECT_EQ(cluster_.get_status().rebalance.waiting_move_count, 1);
  cluster_.remove_partition(partition);
  EXPECT_TRUE(wait_for_idle_rebalance(cluster_, 30s));
  EXPECT_EQ(cluster_.get_health_check("MOVE_STALLED").code, "");
}

TEST_F(MoveProgressTest, StatusNamesADestinationThatFillsDuringTheCopy) {
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  cluster_.set_free_bytes(destination_, 300'000);
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(cluster_.get_health_check("MOVE_STALLED").message,
              HasSubstr(destination_.name + " has no space"));
  cluster_.set_free_bytes(destination_, std::nullopt);
  EXPECT_TRUE(wait_for_idle_rebalance(cluster_, 1min));
}

TEST_F(MoveProgressTest, RefillThatWaitsForALeaseIsNoStall) {
  const NodeSelector selector{.nodes = {source_.name}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  cluster_.replace_disk(source_, {});
  cluster_.start_machine(source_);
  cluster_.simulator.run_for(20s);
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  EXPECT_EQ(cluster_.get_health_check("REPAIR_STALLED").message, "");
  EXPECT_TRUE(cluster_.wait_for_all_pieces(30s));
}

TEST_F(MoveProgressTest, RemainderIsReadBackBeforeTheRelease) {
  // With two leased owners, the copy finishes and the switch waits.
  const NodeSelector selector{.racks = {"r11", "r12"}};
  ASSERT_FALSE(cluster_.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDrain, source_));
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(cluster_.put_object("remainder", kObjectSize));
  ASSERT_TRUE(cluster_.call_leader(ReleaseMaintenanceRequest{selector}));
  constexpr std::uint64_t kPieceSize = kObjectSize / kDataSlotCount;
  const Store& store = destination_.node->get_store();
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return store.find_shard(GroupId{0})->piece_bytes == 2 * kPieceSize; }, 30s));
  destination_.disk->flip_bit("segment-000000000001", kPieceSize * 3 / 2 + kMaxBlockSize / 2);
  ASSERT_TRUE(wait_for_idle_rebalance(cluster_, 30s));
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

// The parameter is the number of tag changes during the rebuild.
class RelinkedBlobTest : public MoveProgressTest, public testing::WithParamInterface<int> {};

TEST_P(RelinkedBlobTest, SlotIsReleasedOnlyWithThePiecesOfTheRevision) {
  ASSERT_TRUE(cluster_.put_object("second", kObjectSize));
  ASSERT_TRUE(cluster_.put_object("third", kObjectSize));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"rebuild_bytes_per_second", "100KiB/s"}));
  cluster_.destroy_machine(source_);
  ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, source_));
  for (int count = 0; count < GetParam(); ++count) {
    ASSERT_FALSE(cluster_.wait_for_all_pieces(2s));
    ASSERT_TRUE(revise_tags(cluster_, "second"));
    ASSERT_TRUE(revise_tags(cluster_, "third"));
  }
  ASSERT_TRUE(cluster_.wait_for_all_pieces(2min));
  EXPECT_EQ(destination_.node->get_store().find_shard(GroupId{0})->incomplete_write_count, 0);
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(cluster_.get_status().traffic,
            TrafficCounters{.rebuilt_bytes = 3 * kObjectSize / kDataSlotCount});
}

INSTANTIATE_TEST_SUITE_P(RevisionCounts, RelinkedBlobTest, testing::Values(1, 8));

TEST_F(MoveProgressTest, ReturningNodeKeepsThePartsOfACompletedAndTaggedUpload) {
  ObjectClient& client = *cluster_.get_operator().client;
  const ObjectKey key = cluster_.make_key("video");
  const WallTime time = cluster_.get_operator().process->get_wall_time();
  const ObjectKey upload = make_upload_key(
      key,
      run_client_task(cluster_, client.create_upload(key, {.modification_time = time})).value());
  ASSERT_TRUE(run_client_task(cluster_, write_part(client, make_part_key(upload, 1), 1, 80'000)));
  cluster_.simulator.run_for(5s);
  cluster_.crash_machine(source_, CrashMode::kKill);
  const auto assemble_object = [](const OpenUpload& open_upload) -> Result<AssembledObject> {
    AssembledObject object;
    object.blobs.push_back(open_upload.parts.at(0).blob.value());
    return object;
  };
  ASSERT_TRUE(run_client_task(cluster_, complete_upload(client, upload, {}, assemble_object)));
  ASSERT_TRUE(revise_tags(cluster_, "video"));
  cluster_.simulator.run_for(5s);
  cluster_.start_machine(source_);
  ASSERT_TRUE(cluster_.wait_for_all_pieces(30s));
  EXPECT_EQ(cluster_.get_status().traffic, TrafficCounters{});
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

Task<> put_small_objects(ObjectClient& client, BucketId bucket, int& remaining_count) {
  while (remaining_count > 0) {
    const auto writer = client.begin_write({bucket, std::to_string(--remaining_count)});
    EXPECT_TRUE(co_await writer->append(Buffer::copy_from("x")));
    EXPECT_TRUE(co_await writer->commit({}));
  }
}

TEST(CheckpointDuringCopyTest, SecondPullDoesNotScanTheCopiedBlobsForEachPage) {
  ScriptedCluster cluster({.group_count = 1,
                           .settings = {{"max_write_duration", "3s"}},
                           .index_cache_bytes = 64 << 10});
  Machine& client = cluster.get_operator();
  int remaining_count = 6000;
  for (int index = 0; index < 64; ++index) {
    client.process->spawn(put_small_objects(*client.client, cluster.get_bucket(), remaining_count));
  }
  Machine& destination = cluster.add_node("r01");
  cluster.simulator.run_for(10s);
  // With two leased owners, the copy finishes and the switch waits.
  const NodeSelector selector{.racks = {"r11", "r12"}};
  ASSERT_FALSE(cluster.call_leader(RequestMaintenanceRequest{selector, 1h}).value().refusal);
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, *cluster.get_nodes()[0]));
  cluster.simulator.run_for(10s);
  const Epoch epoch = cluster.get_map().epoch;
  ASSERT_TRUE(cluster.delete_object("0"));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return cluster.get_map().groups[0].checkpoint.epoch > epoch; }, 1min));

  const std::uint64_t page_count = destination.disk->get_counters().index_page_count;
  ASSERT_TRUE(cluster.call_leader(ReleaseMaintenanceRequest{selector}));
  ASSERT_TRUE(wait_for_idle_rebalance(cluster, 1min));
  // The discard reads the shard once. A scan for each page of the pull makes it over 300 pages.
  EXPECT_LT(destination.disk->get_counters().index_page_count - page_count, 220);
}

TEST(LargeSlotTest, DrainIsRefusedIfOneSlotFitsNoDestination) {
  ScriptedCluster cluster({.group_count = 16});
  ASSERT_TRUE(cluster.put_object("object", 24 << 20));
  MachineList destinations;
  for (int index = 0; index < 4; ++index) destinations.push_back(&cluster.add_node("r01"));
  cluster.simulator.run_for(3s);
  for (Machine* node : destinations) cluster.set_free_bytes(*node, 3 << 20);
  cluster.simulator.run_for(15s);
  EXPECT_TRUE(has_error_code(cluster.change_node(NodeAction::kDrain, *cluster.get_nodes()[0]),
                             ErrorCode::kFailedPrecondition));

  cluster.set_free_bytes(*destinations[2], std::nullopt);
  cluster.simulator.run_for(15s);
  ASSERT_TRUE(cluster.change_node(NodeAction::kDrain, *cluster.get_nodes()[0]));
  EXPECT_TRUE(wait_for_idle_rebalance(cluster, 30s));
}

}  // namespace
}  // namespace dodeca
