#include <gtest/gtest.h>

#include "object/write/version_time.h"
#include "simulation/cluster/checked_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

// The parameter is the offset of the first gateway's clock.
class VersionDateTest : public testing::TestWithParam<Duration> {
 protected:
  void SetUp() override { get_gateway(0).process->shift_wall_clock(GetParam()); }
  void TearDown() override {
    cluster_.check_final_state();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index]; }
  void run_operation(OperationKind kind, int gateway_index, int key_index = 0) {
    ASSERT_TRUE(cluster_.run_operation({kind, &get_gateway(gateway_index), key_index, 100}));
  }
  ObjectKey make_variant_key(int variant) const {
    return {cluster_.get_bucket(), fmt::format("variant{}", variant)};
  }
  static Task<> write_empty_object(Machine& gateway, ObjectKey key, bool should_succeed = true) {
    const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(std::move(key));
    const Status status =
        co_await writer->commit({.modification_time = gateway.process->get_wall_time()});
    EXPECT_EQ(status.has_value(), should_succeed);
  }
  WriteRecord read_record(const ObjectKey& key) {
    Machine& gateway = get_gateway(0);
    return cluster_.simulator.run_task(*gateway.process, gateway.client->get_record(key)).value();
  }
  WriteRecord read_record() { return read_record(cluster_.workload.get_key(0)); }
  ObjectAttributes revise_key(Machine& gateway, const ObjectKey& key) {
    const WriteRecord base = read_record(key);
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.modification_time = gateway.process->get_wall_time();
      return true;
    };
    return cluster_.simulator
        .run_task(*gateway.process,
                  gateway.client->revise_version(base, RevisionKind::kMetadata, update))
        .value();
  }
  void revise_metadata(int gateway_index) {
    revise_key(get_gateway(gateway_index), cluster_.workload.get_key(0));
  }
  void expect_modification() {
    const WallTime time = read_record().version->attributes.modification_time;
    EXPECT_TRUE(is_modified_since(time, date_));
    date_ = std::chrono::floor<std::chrono::seconds>(time);
  }

  CheckedCluster cluster_{1, {}};
  std::chrono::sys_seconds date_;
};

TEST_P(VersionDateTest, EveryChangeIsModifiedSinceThePreviousDate) {
  for (const int index : {0, 1, 1, 0, 1}) {
    run_operation(OperationKind::kPut, index);
    expect_modification();
    for (const int reviser_index : {1 - index, index, index}) {
      revise_metadata(reviser_index);
      expect_modification();
    }
    if (index == 0) run_operation(OperationKind::kDelete, 1);
    cluster_.simulator.run_for(700ms);
  }
}

TEST_P(VersionDateTest, FrequentOverwritesStayWithinTheFastestClock) {
  for (int index = 0; index < 200; ++index) {
    run_operation(OperationKind::kPut, index % 2);
    run_operation(OperationKind::kHead, 0);
    expect_modification();
  }
  EXPECT_LE(date_, std::max(get_gateway(0).process->get_wall_time(),
                            get_gateway(1).process->get_wall_time()));
}

TEST_P(VersionDateTest, VersionWithADateOfItsOwnIsNotModifiedSinceIt) {
  for (int index = 0; index < 2; ++index) {
    run_operation(OperationKind::kPut, 0);
    expect_modification();
    EXPECT_FALSE(is_modified_since(read_record().version->attributes.modification_time, date_));
    cluster_.simulator.run_for(1s);
  }
}

// The write of one gateway is staged, and waits for the monitors. The other gateway then stages its
// write, under a newer map in half of the cases. Both orders of the commits follow.
TEST_P(VersionDateTest, OverlappingWriteIsModifiedSinceTheVersionThatItReplaces) {
  for (int variant = 0; variant < 8; ++variant) {
    SCOPED_TRACE(variant);
    const int first_staged_index = variant % 2;
    const int first_committed_index = variant / 2 % 2;
    std::array<SimulatedCluster::PartitionHandle, 2> partitions;
    for (const int index : {0, 1}) run_operation(OperationKind::kPut, index, /*key_index=*/1);
    for (const int index : {first_staged_index, 1 - first_staged_index}) {
      Machine& gateway = get_gateway(index);
      if (variant >= 4) {
        ASSERT_TRUE(cluster_.call_leader(
            SetSettingRequest{"scrub_period", fmt::format("{}d", 2 * variant + index)}));
        cluster_.simulator.run_for(200ms);
        ASSERT_EQ(gateway.connection->get_map()->epoch, cluster_.get_map().epoch);
      }
      partitions[index] = cluster_.add_partition({{&gateway}, cluster_.get_monitors()});
      gateway.process->spawn(write_empty_object(gateway, make_variant_key(variant)));
      cluster_.simulator.run_for(100ms);
    }
    std::vector<Version> versions;
    for (const int index : {first_committed_index, 1 - first_committed_index}) {
      cluster_.remove_partition(partitions[index]);
      cluster_.simulator.run_for(700ms);
      versions.push_back(*read_record(make_variant_key(variant)).version);
    }
    EXPECT_TRUE(versions[0] == versions[1] ||
                is_modified_since(versions[1].attributes.modification_time,
                                  std::chrono::floor<std::chrono::seconds>(
                                      versions[0].attributes.modification_time)));
    Machine& gateway = get_gateway(0);
    ASSERT_TRUE(cluster_.simulator.run_task(
        *gateway.process, gateway.client->delete_object(make_variant_key(variant))));
  }
}

// The tag of a revision directly follows its base, so the earlier write replaces it.
TEST_P(VersionDateTest, DelayedWriteIsModifiedSinceTheRevisionThatItReplaces) {
  const ObjectKey key = make_variant_key(0);
  Machine& writer = get_gateway(GetParam() < 0s ? 0 : 1);
  Machine& reviser = get_gateway(GetParam() < 0s ? 1 : 0);
  writer.process->spawn(write_empty_object(writer, key));
  cluster_.simulator.run_for(200ms);
  const auto partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
  writer.process->spawn(write_empty_object(writer, key));
  cluster_.simulator.run_for(1200ms);
  const WallTime revision_time = revise_key(reviser, key).modification_time;
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(1500ms);
  const Version version = *read_record(key).version;
  ASSERT_TRUE(version.tag.revisions.empty());
  ASSERT_TRUE(cluster_.simulator.run_task(*writer.process, writer.client->delete_object(key)));
  EXPECT_TRUE(is_modified_since(version.attributes.modification_time,
                                std::chrono::floor<std::chrono::seconds>(revision_time)));
}

class ResurfacedWriteDateTest : public VersionDateTest {};

TEST_P(ResurfacedWriteDateTest, ResurfacedWriteIsModifiedSinceTheRevisionThatItReplaces) {
  const ObjectKey key = make_variant_key(0);
  Machine& writer = get_gateway(1);
  cluster_.simulator.run_task(*writer.process, write_empty_object(writer, key));
  cluster_.simulator.run_for(2s);
  run_operation(OperationKind::kPut, 1);  // The next write then needs no probe before its stage.
  const GroupId group = get_group_of_key(cluster_.get_map(), key);
  const MachineList owners = cluster_.list_owners(key);
  const Tag base_tag = read_record(key).version->tag;
  // Only the first owner receives the commit, and is cut off until after the revision.
  const auto monitor_partition = cluster_.add_partition({{&writer}, cluster_.get_monitors()});
  writer.process->spawn(write_empty_object(writer, key, /*should_succeed=*/false));
  cluster_.simulator.run_for(100ms);
  MachineList peers = owners;
  peers[0] = &get_gateway(0);
  const auto owner_partition = cluster_.add_partition({{&writer, owners[0]}, peers});
  cluster_.remove_partition(monitor_partition);
  ASSERT_TRUE(cluster_.wait_until(
      [&] {
        return owners[0]->node->get_store().find_key_state({group, 0}, key).value().highest_tag >
               base_tag;
      },
      5s));
  cluster_.simulator.run_for(35s);
  const WallTime revision_time = revise_key(get_gateway(0), key).modification_time;
  cluster_.remove_partition(owner_partition);
  cluster_.simulator.run_for(20s);
  const Version version = *read_record(key).version;
  ASSERT_TRUE(version.tag.revisions.empty());
  ASSERT_TRUE(cluster_.simulator.run_task(*writer.process, writer.client->delete_object(key)));
  EXPECT_KNOWN_BUG("U4",
                   is_modified_since(version.attributes.modification_time,
                                     std::chrono::floor<std::chrono::seconds>(revision_time)));
}

INSTANTIATE_TEST_SUITE_P(Offsets, ResurfacedWriteDateTest, testing::Values(0s));
INSTANTIATE_TEST_SUITE_P(Offsets, VersionDateTest, testing::Values(0s, 10min, -10min, 365 * 24h));

}  // namespace
}  // namespace dodeca
