#pragma once

#include <gtest/gtest.h>

#include "common/rare_path.h"
#include "object/cache/home_client.h"
#include "record/group_range.h"
#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {

// Where a reader finds the version that the monitors confirm.
enum class VersionSource : std::uint8_t { kCache, kHome };

// The reader or the home has a clean version of key 0. The check of the history finds a stale read.
// tools/remove_rules.py names the rule that each test needs.
class WitnessScenario : public testing::Test {
 protected:
  using enum OperationKind;

  static constexpr int kOtherKey = 1;

  static ClusterOptions make_options(VersionSource source) {
    return {.node_count = 24,
            .gateway_count = 3,
            .group_count = 2,
            .cache_bytes = source == VersionSource::kCache ? 1UL << 20 : 0,
            .copy_cache_bytes = source == VersionSource::kHome ? 1UL << 20 : 0,
            .witness = kEagerWitness,
            .announcement_capacity = 8};
  }

  explicit WitnessScenario(ClusterOptions options) : cluster_(1, std::move(options)) {
    rare_path_counts = &path_counts_;
    // It sends no copies, as if all were lost, so the home keeps an outdated one.
    writer_.client = &writer_.process->adopt_object(ObjectClient::create(*writer_.connection));
  }
  ~WitnessScenario() override { rare_path_counts = nullptr; }

  void SetUp() override {
    ASSERT_TRUE(run_operation(kPut, writer_));
    run_for(1s);
    ASSERT_TRUE(read_until_confirmed());
  }
  void TearDown() override {
    cluster_.workload.check_history();
    EXPECT_EQ(cluster_.report.violation, "");
  }

  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }
  bool run_operation(OperationKind kind, Machine& gateway, int key_index = 0) {
    return cluster_.run_operation({kind, &gateway, key_index, 100});
  }
  // Unlike run_operation, it does not wait for operations that were already pending.
  void read_concurrently(int key_index, Duration duration) {
    cluster_.workload.start_operation({kGet, &reader_, key_index});
    run_for(duration);
  }
  void wait_for_operations() {
    ASSERT_TRUE(
        cluster_.wait_until([&] { return cluster_.workload.get_pending_count() == 0; }, 1min));
  }
  std::uint64_t count_confirmed_reads() {
    return path_counts_["witness confirms a cached version"] +
           path_counts_["witness confirms a read copy"];
  }
  bool read_until_confirmed(int key_index = 0) {
    const std::uint64_t initial_count = count_confirmed_reads();
    for (int index = 0; index < 20 && count_confirmed_reads() == initial_count; ++index) {
      EXPECT_TRUE(run_operation(kGet, reader_, key_index));
      // A read skips the home for up to 30 ms after an announcement.
      if (cluster_.get_options().copy_cache_bytes > 0) run_for(10ms);
    }
    return count_confirmed_reads() > initial_count;
  }
  MachineList list_owners(int first_slot, int end_slot) {
    const MachineList owners = cluster_.list_owners(cluster_.workload.get_key(0));
    return {owners.begin() + first_slot, owners.begin() + end_slot};
  }
  MachineList list_monitors(int first_index, int end_index) {
    return {monitors_.begin() + first_index, monitors_.begin() + end_index};
  }
  // Its map subscription lags without a bound.
  static void freeze_map(Machine& gateway) {
    gateway.connection->get_map_history().set_seal_epoch(UINT64_MAX);
  }
  // The quorums of 3 old voters and of 4 of the 7 new ones need not intersect.
  void add_two_monitors(const MachineList& unreachable_machines) {
    for (const MonitorId id : {MonitorId{6}, MonitorId{7}}) {
      Machine& monitor = cluster_.add_monitor(id);
      if (!unreachable_machines.empty()) cluster_.add_partition({unreachable_machines, {&monitor}});
      cluster_.start_machine(monitor);
      ASSERT_TRUE(
          cluster_.call_leader(AddMonitorRequest{id, monitor.name, monitor.rack, monitor.address}));
    }
    run_for(3s);
  }
  Machine& get_home(int index = 0) {
    const ObjectKey key = cluster_.workload.get_key(0);
    return *cluster_.list_owners(key)[get_home_slots(compute_long_key_hash(key))[index]];
  }
  template <class Request>
  Result<typename Request::Response> call_machine(const Machine& machine, Request request) {
    const auto call = [](RpcClient& client, Address address,
                         Request request) -> Task<Result<typename Request::Response>> {
      co_return co_await client.call(address, request, 100ms);
    };
    return cluster_.simulator.run_task(
        *writer_.process, call(writer_.connection->get_rpc_client(), machine.address, request));
  }

  RarePathCounts path_counts_;
  CheckedCluster cluster_;
  Machine& reader_ = *cluster_.get_gateways()[0];
  Machine& writer_ = *cluster_.get_gateways()[2];
  const MachineList monitors_ = cluster_.get_monitors();
};

}  // namespace dodeca
