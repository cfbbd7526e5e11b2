#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kObjectSize = 256 << 10;
constexpr std::uint64_t kSmallCapacity = 1 << 20;

class EarlyHorizonTest : public testing::Test {
 protected:
  static std::string make_name(int index) { return fmt::format("{:0900}", index); }
  // A tombstone is as large as the record of an empty object, so deleting these frees nothing.
  void fill_and_delete_objects() {
    int object_count = 0;
    while (cluster_->put_object(make_name(object_count), 0)) ++object_count;
    ASSERT_TRUE(has_error_code(cluster_->put_object("new", kObjectSize), ErrorCode::kNoSpace));
    old_disk_ = cluster_->get_nodes()[0]->disk->take_snapshot();
    for (int index = 0; index < object_count; ++index)
      ASSERT_TRUE(cluster_->delete_object(make_name(index))) << "index=" << index;
  }
  void set_small_quotas(const MachineList& nodes) {
    for (Machine* node : nodes) {
      node->capacity_bytes = kSmallCapacity;
      cluster_->crash_machine(*node, CrashMode::kKill);
      cluster_->start_machine(*node);
    }
    cluster_->simulator.run_for(5s);
    ASSERT_TRUE(cluster_->wait_for_all_pieces(1min));
  }
  template <class T>
  T run_task(Task<T> task) {
    return cluster_->simulator.run_task(*cluster_->get_operator().process, std::move(task));
  }
  std::unique_ptr<ObjectWriter> begin_upload(const std::string& name, std::size_t size) {
    auto writer = cluster_->get_operator().client->begin_write(cluster_->make_key(name));
    EXPECT_TRUE(run_task(writer->append(Buffer(std::string(size, 'x')))));
    return writer;
  }
  GroupId get_group(const std::string& name) const {
    return get_group_of_key(cluster_->get_map(), cluster_->make_key(name));
  }

  std::optional<ScriptedCluster> cluster_;
  SimulatedDisk::Snapshot old_disk_;
};

TEST_F(EarlyHorizonTest, WritesResumeAfterTheDeletionOfEmptyObjects) {
  cluster_.emplace(ClusterOptions{.group_count = 1, .node_capacity_bytes = kSmallCapacity});
  ASSERT_NO_FATAL_FAILURE(fill_and_delete_objects());
  cluster_->simulator.run_for(150s);
  EXPECT_TRUE(cluster_->put_object("new", kObjectSize));

  Machine& node = *cluster_->get_nodes()[0];
  cluster_->replace_disk(node, old_disk_);
  cluster_->start_machine(node);
  cluster_->simulator.run_for(1min);
  EXPECT_TRUE(cluster_->wait_for_all_pieces(1min));
  EXPECT_EQ(cluster_->list_names(), std::vector<std::string>{"new"});
}

TEST_F(EarlyHorizonTest, WritesResumeAfterAnUploadThatExceededTheCapacity) {
  cluster_.emplace(ClusterOptions{.group_count = 1, .node_capacity_bytes = kSmallCapacity});
  ASSERT_TRUE(has_error_code(cluster_->put_object("large", 16 << 20), ErrorCode::kNoSpace));
  cluster_->simulator.run_for(150s);
  EXPECT_TRUE(cluster_->put_object("new", 2 * kRowSize));
}

TEST_F(EarlyHorizonTest, SmallOverwritesDoNotKeepARefusedUpload) {
  cluster_.emplace(ClusterOptions{.group_count = 1, .node_capacity_bytes = kSmallCapacity});
  ASSERT_TRUE(has_error_code(cluster_->put_object("large", 16 << 20), ErrorCode::kNoSpace));
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(cluster_->put_object("small", 100));
    cluster_->simulator.run_for(5s);
  }
  EXPECT_TRUE(cluster_->put_object("new", 2 * kRowSize));
}

// The three full nodes share one group. The other group has at most two of them.
TEST_F(EarlyHorizonTest, PausedUploadSurvivesInAGroupThatHasSpace) {
  cluster_.emplace(ClusterOptions{.rack_count = 13, .node_count = 13, .group_count = 2});
  std::array<std::string, 2> names;
  for (int index = 0; index < 20; ++index)
    names.at(to_integer(get_group(make_name(index)))) = make_name(index);
  const auto& [full_name, paused_name] = names;
  MachineList full_nodes = cluster_->list_owners(cluster_->make_key(full_name));
  const MachineList other_owners = cluster_->list_owners(cluster_->make_key(paused_name));
  std::ranges::partition(
      full_nodes, [&](const Machine* node) { return std::ranges::count(other_owners, node) == 0; });
  full_nodes.resize(3);
  ASSERT_NO_FATAL_FAILURE(set_small_quotas(full_nodes));

  const auto writer = begin_upload(paused_name, 3 * kRowSize);
  for (int index = 0, refusal_count = 0; refusal_count < 5; ++index) {
    if (get_group(make_name(index)) == GroupId{0})
      refusal_count += !cluster_->put_object(make_name(index), kObjectSize);
  }
  cluster_->simulator.run_for(5min);
  EXPECT_GT(cluster_->get_map().get_group(GroupId{0}).checkpoint.horizon, 0);
  EXPECT_TRUE(run_task(writer->commit({})));
  EXPECT_EQ(cluster_->read_object(paused_name), 3 * kRowSize);
}

// The owners report that they are full, and still have room for small pieces.
TEST_F(EarlyHorizonTest, PausedUploadSurvivesWhileFullOwnersAcceptBlocks) {
  cluster_.emplace(ClusterOptions{.group_count = 1, .node_capacity_bytes = kSmallCapacity});
  const auto writer = begin_upload("paused", 100);
  for (int index = 0; !cluster_->get_map().nodes[0].is_disk_full; ++index) {
    ASSERT_TRUE(cluster_->put_object(std::to_string(index), 64 << 10));
    cluster_->simulator.run_for(1s);
  }
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(cluster_->delete_object("absent"));
    ASSERT_TRUE(cluster_->put_object(fmt::format("small{}", index), 100));
    cluster_->simulator.run_for(15s);
  }
  ASSERT_TRUE(cluster_->get_map().nodes[0].is_disk_full);
  EXPECT_TRUE(run_task(writer->commit({})));
}

}  // namespace
}  // namespace dodeca
