// A node starts with bad sectors in the part of its log that it must replay.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// The parameter is the capacity of the fast directory.
class UnreadableLogTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr int kObjectCount = 6;

  void SetUp() override {
    for (int index = 0; index < kObjectCount; ++index)
      ASSERT_TRUE(cluster_.put_object(std::to_string(index), get_object_size(index)));
    cluster_.simulator.run_for(5s);
  }
  static std::size_t get_object_size(int index) { return index % 2 == 0 ? 4 * kRowSize : 1000; }
  static void add_bad_sectors(SimulatedDisk::Snapshot& snapshot) {
    for (auto& [name, content] : snapshot.files) {
      if ((name.starts_with("segment-") || name == "log.journal") && content.get_size() > kPageSize)
        content.make_page_unreadable(content.get_size() - 1);
    }
  }
  // A start that has its index reads no other segment.
  static void add_bad_sector_to_last_segment(SimulatedDisk::Snapshot& snapshot) {
    SimulatedFileContent* last_segment = nullptr;
    for (auto& [name, content] : snapshot.files) {
      if (name.starts_with("segment-") && content.get_size() > 0) last_segment = &content;
    }
    ASSERT_NE(last_segment, nullptr);
    last_segment->make_page_unreadable(last_segment->get_size() - 1);
  }
  void crash_with_bad_sectors(Machine& node, bool loses_index) {
    cluster_.crash_machine(node, CrashMode::kKill);
    SimulatedDisk::Snapshot snapshot = node.disk->take_snapshot();
    if (loses_index) {
      snapshot.indexes.clear();
      add_bad_sectors(snapshot);
    } else {
      add_bad_sector_to_last_segment(snapshot);
      SimulatedFileContent& journal = snapshot.files.at("log.journal");
      journal.make_page_unreadable(journal.get_size() - 1);
    }
    if (loses_index && snapshot.slow_disk) {
      const auto slow_disk = std::make_shared<SimulatedDisk::Snapshot>(*snapshot.slow_disk);
      add_bad_sectors(*slow_disk);
      snapshot.slow_disk = slow_disk;
    }
    cluster_.replace_disk(node, snapshot);
  }
  void check_repair() {
    ASSERT_TRUE(cluster_.wait_for_all_pieces(1min));
    EXPECT_TRUE(cluster_.run_audit().is_clean());
    for (int index = 0; index < kObjectCount; ++index)
      EXPECT_EQ(cluster_.read_object(std::to_string(index)), get_object_size(index));
  }

  ScriptedCluster cluster_{
      {.group_count = 1, .node_capacity_bytes = 16 << 20, .fast_capacity_bytes = GetParam()}};
};

TEST_P(UnreadableLogTest, TwoNodesStartAndAreRepaired) {
  const auto nodes = std::span(cluster_.get_nodes()).first(2);
  crash_with_bad_sectors(*nodes[0], /*loses_index=*/true);
  crash_with_bad_sectors(*nodes[1], /*loses_index=*/false);
  cluster_.simulator.run_for(10s);
  for (Machine* node : nodes) cluster_.start_machine(*node);
  ASSERT_NO_FATAL_FAILURE(check_repair());
  for (Machine* node : nodes) EXPECT_GT(node->node->get_store().get_read_error_count(), 0);
}

TEST_P(UnreadableLogTest, NodeStartsIfTheJournalRestoresAPartOfAnUnreadablePage) {
  Machine& node = *cluster_.get_nodes()[0];
  cluster_.crash_machine(node, CrashMode::kKill);
  SimulatedDisk::Snapshot snapshot = node.disk->take_snapshot();
  add_bad_sector_to_last_segment(snapshot);
  cluster_.replace_disk(node, snapshot);
  cluster_.simulator.run_for(10s);
  cluster_.start_machine(node);
  check_repair();
}

TEST_P(UnreadableLogTest, NodeRepairsTheIndexedBlocksOfThePageInWhichItsReplayBegins) {
  Machine& node = *cluster_.get_nodes()[0];
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"scrub_bytes_per_second", "1KiB/s"}));
  ASSERT_TRUE(cluster_.put_object("indexed", 100));
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(cluster_.simulator.run_task(*node.process, node.node->get_store().flush_index()));
  ASSERT_TRUE(cluster_.put_object("replayed", 100));
  cluster_.crash_machine(node, CrashMode::kKill);
  SimulatedDisk::Snapshot snapshot = node.disk->take_snapshot();
  add_bad_sector_to_last_segment(snapshot);
  snapshot.files.erase("log.journal");
  cluster_.replace_disk(node, snapshot);
  cluster_.simulator.run_for(10s);
  cluster_.start_machine(node);
  check_repair();
}

TEST_P(UnreadableLogTest, NodeStartsWithAnUnreadableOwnerFile) {
  Machine& node = *cluster_.get_nodes()[0];
  cluster_.crash_machine(node, CrashMode::kKill);
  SimulatedDisk::Snapshot snapshot = node.disk->take_snapshot();
  snapshot.files.at("owner").make_page_unreadable(0);
  cluster_.replace_disk(node, snapshot);
  cluster_.simulator.run_for(10s);
  cluster_.start_machine(node);
  check_repair();
}

TEST_P(UnreadableLogTest, FiveNodesExitInsteadOfSkippingTheirRecords) {
  const auto nodes = std::span(cluster_.get_nodes()).first(kParitySlotCount + 1);
  for (Machine* node : nodes) crash_with_bad_sectors(*node, /*loses_index=*/true);
  cluster_.simulator.run_for(10s);
  for (Machine* node : nodes) {
    node->permitted_exit_suffix = "synced_owner_count=7 of min_synced_count=10";
    cluster_.start_machine(*node);
  }
  cluster_.simulator.run_for(5s);
  for (Machine* node : nodes) EXPECT_EQ(node->process, nullptr);
}

INSTANTIATE_TEST_SUITE_P(, UnreadableLogTest, testing::Values(0, kMinFastCapacity));

}  // namespace
}  // namespace dodeca
