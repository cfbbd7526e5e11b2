#include "simulation/cluster/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr std::size_t kObjectSize = 256 << 10;

// A tombstone is as large as the record of an empty object, so deleting these frees nothing.
class EmptyObjectsTest : public testing::Test {
 protected:
  static std::string make_name(int index) { return fmt::format("{:0900}", index); }
  void fill_and_delete() {
    int object_count = 0;
    while (cluster_.put_object(make_name(object_count), 0)) ++object_count;
    ASSERT_TRUE(has_error_code(cluster_.put_object("new", kObjectSize), ErrorCode::kNoSpace));
    for (int index = 0; index < object_count; ++index) {
      ASSERT_TRUE(cluster_.delete_object(make_name(index))) << index << " of " << object_count;
    }
  }

  ScriptedCluster cluster_{{.node_capacity_bytes = 2 << 20}};
};

TEST_F(EmptyObjectsTest, WritesResumeAfterTheirDeletion) {
  fill_and_delete();
  cluster_.simulator.run_for(40s);
  EXPECT_TRUE(cluster_.put_object("new", kObjectSize));
  EXPECT_EQ(cluster_.get_status().health, Health::kOk);

  const Epoch horizon = cluster_.get_map().header.write_horizon;
  ASSERT_TRUE(cluster_.delete_object("new"));
  cluster_.simulator.run_for(1min);
  EXPECT_EQ(cluster_.get_map().header.write_horizon, horizon);
}

TEST_F(EmptyObjectsTest, EarlyHorizonWaitsForARunningUpload) {
  Machine& gateway = *cluster_.get_gateways()[0];
  std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(cluster_.make_key("slow"));
  ASSERT_TRUE(
      cluster_.simulator.run_task(*gateway.process, writer->append(Buffer::copy_from("x"))));
  const Epoch begin_epoch = gateway.connection->get_map()->epoch;
  fill_and_delete();
  cluster_.simulator.run_for(2min);
  EXPECT_LE(cluster_.get_map().header.write_horizon, begin_epoch);

  writer.reset();
  cluster_.simulator.run_for(40s);
  EXPECT_TRUE(cluster_.put_object("new", kObjectSize));
}

}  // namespace
}  // namespace dodeca
