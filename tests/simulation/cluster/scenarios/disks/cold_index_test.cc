// Nodes whose index is far larger than their memory, on disks with 150 operations per second.

#include <gtest/gtest.h>

#include "object/list/listing.h"
#include "simulation/cluster/workloads/workload.h"

namespace dodeca {
namespace {

constexpr int kStoredObjectCount = 3000;
constexpr DeviceModel kCappedDiskModel{Duration(1s) / 150, 200'000'000};

class ColdIndexTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    for (int number = 0; number < kStoredObjectCount; ++number) {
      start_put(fmt::format("stored/{:05}", number));
      if (number % 50 == 49) wait_for_requests();
    }
    // Their caches are empty after the restart.
    for (Machine* node : cluster_.get_nodes()) cluster_.stop_node(*node);
    cluster_.simulator.run_for(5s);
    for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
    cluster_.simulator.run_for(20s);
    for (Machine* node : cluster_.get_nodes()) node->disk->get_options().device = kCappedDiskModel;
    cluster_.add_map_observer([this](const ClusterMap& /*previous*/, const ClusterMap& next) {
      for (const NodeInfo& node : next.nodes) marked_down_count_ += !node.is_up;
    });
    max_latency_ = {};
  }
  void TearDown() override {
    wait_for_requests();
    EXPECT_EQ(marked_down_count_, 0);
  }

  Machine& get_gateway() { return *cluster_.get_gateways().front(); }
  template <class T>
  Task<> measure_request(Task<Result<T>> request) {
    const TimePoint start_time = cluster_.simulator.get_time();
    ++pending_count_;
    const Result<T> result = co_await request;
    --pending_count_;
    EXPECT_TRUE(result) << result.error().message;
    max_latency_ = std::max(max_latency_, cluster_.simulator.get_time() - start_time);
  }
  Task<Status> put_object(std::string name) {
    const auto writer = get_gateway().client->begin_write({cluster_.get_bucket(), name});
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(name)));
    DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({.etag = std::string(32, 'e')}));
    co_return Status();
  }
  void start_put(std::string name) {
    get_gateway().process->spawn(measure_request(put_object(std::move(name))));
  }
  void start_random_read() {
    const ObjectKey key{cluster_.get_bucket(),
                        fmt::format("stored/{:05}", cluster_.simulator.get_random().draw_below(
                                                        kStoredObjectCount))};
    get_gateway().process->spawn(measure_request(get_gateway().client->get_record(key)));
  }
  void wait_for_requests() {
    EXPECT_TRUE(cluster_.wait_until([this] { return pending_count_ == 0; }, 1min));
  }
  Task<> list_page(std::optional<Result<ListPage>>& page) {
    page = co_await list_objects(*get_gateway().connection, *get_gateway().client,
                                 {.bucket = cluster_.get_bucket()});
  }
  Task<> run_writers(Duration duration) {
    SimulatedProcess& process = *get_gateway().process;
    for (const TimePoint end_time = process.get_time() + duration; process.get_time() < end_time;) {
      start_put(fmt::format("new/{:016x}", process.generate_random()));
      co_await process.sleep_for(4ms);
    }
  }

  SimulatedCluster cluster_{1,
                            {.group_count = 16,
                             .index_miss_probability = 1,
                             .index_filter_miss_probability = 0.05,
                             .index_cache_bytes = 256 << 10}};
  int pending_count_ = 0;
  int marked_down_count_ = 0;
  Duration max_latency_{};
};

TEST_F(ColdIndexTest, ListingDelaysNoRead) {
  std::optional<Result<ListPage>> page;
  get_gateway().process->spawn(list_page(page));
  for (int read_count = 0; read_count < 150; ++read_count) {
    start_random_read();
    cluster_.simulator.run_for(100ms);
  }
  ASSERT_TRUE(page && *page);
  EXPECT_EQ((*page)->entries.size(), 1000);
  EXPECT_LT(max_latency_ / 1ms, 150);
}

// Each new key costs two reads, so the 3,000 writes need 40 s of every disk. They queue, and none
// fails.
TEST_F(ColdIndexTest, OverloadMarksNoNodeDown) {
  for (Machine* node : cluster_.get_nodes()) {
    node->disk->get_options().index_filter_miss_probability = 1;
  }
  get_gateway().process->spawn(run_writers(12s));
  cluster_.simulator.run_for(80s);
}

TEST_F(ColdIndexTest, LeaseIsGrantedDuringWrites) {
  get_gateway().process->spawn(run_writers(15s));
  cluster_.simulator.run_for(3s);
  const auto response = cluster_.call_leader(RequestMaintenanceRequest{{.racks = {"r12"}}, 1h});
  ASSERT_FALSE(response.value().refusal);
  const auto is_granted = [&] {
    return std::ranges::any_of(cluster_.get_map().nodes, [](const NodeInfo& node) {
      return node.lease && node.lease->state == LeaseState::kGranted;
    });
  };
  EXPECT_TRUE(cluster_.wait_until(is_granted, 8s));
  cluster_.simulator.run_for(12s);
}

}  // namespace
}  // namespace dodeca
