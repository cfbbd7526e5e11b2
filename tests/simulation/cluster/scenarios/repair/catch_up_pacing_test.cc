// A node fetches the pieces that it has missed while clients write to it.

#include <gtest/gtest.h>

#include "cluster/group_route.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {
namespace {

// The node misses 4,000 small pieces, whose repair takes at least 3 s on a saturated CPU.
constexpr int kObjectCount = 4000;
constexpr std::size_t kObjectSize = 1 << 10;
constexpr Duration kUnpacedTimeout = 1s;
constexpr LatencyDistribution kIdleLatency{100us, 100us};
constexpr Duration kSaturatedCpuDelay = 5ms;

class CatchUpPacingTest : public testing::Test {
 protected:
  // The node is cut off from its sources until the test ends the partition.
  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    cluster_.simulator.run_for(5s);
    node_ = cluster_.list_owners(make_key(0))[0];
    Machine& gateway = *cluster_.get_gateways()[0];
    MachineList peers = cluster_.get_nodes();
    std::erase(peers, node_);
    peers.push_back(&gateway);
    // An open connection would deliver the first writes after the partition.
    cluster_.reset_connections(gateway);
    partition_ = cluster_.add_partition({{node_}, peers});
    const Buffer content(std::string(kObjectSize, 'x'));
    for (int index = 0; index < kObjectCount; ++index) {
      const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(make_key(index));
      ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, writer->append(content)));
      ASSERT_TRUE(cluster_.simulator.run_task(*gateway.process, writer->commit({})));
    }
    send_client_blocks();
    cluster_.simulator.run_for(1s);
  }

  ObjectKey make_key(int index) const { return {cluster_.get_bucket(), std::to_string(index)}; }
  Store& get_store() { return node_->node->get_store(); }

  // Blocks without a record load only this node.
  void send_client_blocks() {
    if (!has_clients_) return;
    ClusterConnection& connection = *cluster_.get_operator().connection;
    for (int index = 0; index < 4; ++index) {
      PutBlocksRequest request{.header = make_route(connection, make_key(0)).make_header(0)};
      request.blob = {1, ++blob_count_};
      request.begin_epoch = cluster_.get_map().epoch;
      request.blocks = {encode_row(request.blob, 0, Buffer(std::string(8 << 10, 'c')))[0]};
      connection.get_rpc_client()
          .call(node_->address, request, 1s)
          .set_callback(
              [this, start_time = cluster_.simulator.get_time()](Result<EmptyResponse> response) {
                client_failure_count_ += !response;
                max_client_latency_ =
                    std::max(max_client_latency_, cluster_.simulator.get_time() - start_time);
              });
    }
    cluster_.simulator.schedule_event(20ms, [this] { send_client_blocks(); });
  }
  int count_complete_objects() {
    int count = 0;
    for (int index = 0; index < kObjectCount; ++index) {
      const auto write = get_store().find_highest_version({}, make_key(index)).value();
      count += write && write->has_pieces;
    }
    return count;
  }
  void start_catch_up(Duration cpu_delay) {
    node_->process->set_cpu_delay(cpu_delay);
    cluster_.simulator.run_for(4s);
    cluster_.remove_partition(partition_);
    ASSERT_TRUE(cluster_.wait_until([this] { return count_complete_objects() > 0; }, 30s));
  }
  bool wait_for_catch_up(Duration timeout) {
    return cluster_.wait_until([this] { return count_complete_objects() == kObjectCount; },
                               timeout);
  }

  SimulatedCluster cluster_{1, {.group_count = 1, .disk_latency = kIdleLatency}};
  Machine* node_ = nullptr;
  SimulatedCluster::PartitionHandle partition_;
  std::uint64_t blob_count_ = 0;
  bool has_clients_ = true;
  int client_failure_count_ = 0;
  Duration max_client_latency_{};
};

TEST_F(CatchUpPacingTest, ClientsOnAnIdleCpuDoNotPaceIt) {
  start_catch_up(kIdleCpuDelay);
  EXPECT_TRUE(wait_for_catch_up(kUnpacedTimeout));
}

TEST_F(CatchUpPacingTest, PacedCatchUpFinishesUnderLoad) {
  start_catch_up(kSaturatedCpuDelay);
  EXPECT_FALSE(wait_for_catch_up(5 * kUnpacedTimeout / 2));
  EXPECT_TRUE(wait_for_catch_up(3s));
}

TEST_F(CatchUpPacingTest, LeasedNodeIsPacedLess) {
  const RequestMaintenanceRequest request{{.nodes = {node_->name}}, 10min};
  ASSERT_FALSE(cluster_.call_leader(request).value().refusal);
  start_catch_up(kSaturatedCpuDelay);
  EXPECT_FALSE(wait_for_catch_up(kUnpacedTimeout / 2));
  EXPECT_TRUE(wait_for_catch_up(kUnpacedTimeout));
}

TEST_F(CatchUpPacingTest, CatchUpOnACongestedDiskFinishesAndFailsNoClient) {
  node_->disk->get_options().latency = {3ms, 4ms};
  start_catch_up(kIdleCpuDelay);
  max_client_latency_ = 0s;
  EXPECT_TRUE(wait_for_catch_up(20s));
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(client_failure_count_, 0);
  EXPECT_LT(max_client_latency_, 100ms) << "the default client_latency_target";
}

TEST_F(CatchUpPacingTest, PacingEndsWhenTheCpuIsIdle) {
  start_catch_up(kSaturatedCpuDelay);
  EXPECT_FALSE(wait_for_catch_up(kUnpacedTimeout));
  node_->process->set_cpu_delay(kIdleCpuDelay);
  EXPECT_TRUE(wait_for_catch_up(kUnpacedTimeout));
}

// The CPU stays saturated. Clients count as active for 1 s.
TEST_F(CatchUpPacingTest, PacingEndsWhenTheClientsStop) {
  start_catch_up(kSaturatedCpuDelay);
  EXPECT_FALSE(wait_for_catch_up(kUnpacedTimeout));
  has_clients_ = false;
  EXPECT_TRUE(wait_for_catch_up(1200ms));
}

}  // namespace
}  // namespace dodeca
