#pragma once

#include <gtest/gtest.h>

#include "cluster/cluster_connection.h"
#include "monitor/monitor.h"
#include "protocol/admin_protocol.h"
#include "support/simulated_disk.h"
#include "support/simulator.h"

namespace dodeca {

// A storage node that holds no data, and sends the heartbeats that its fields prescribe.
struct ScriptedNode {
  NodeId id{};
  bool is_running = true;
  bool completes_barriers = true;
  bool completes_copies = true;
  bool verifies_slots = true;
  bool is_disk_full = false;
  std::vector<GroupId> incomplete_groups;
  TrafficCounters traffic;
  std::uint64_t sequence_number = 0;
  HeartbeatResponse last_response;
};

// Five monitors in racks r0 to r4, and scripted nodes named "rRACKnINDEX", on the simulator.
class MonitorTest : public testing::Test {
 protected:
  static constexpr int kMonitorCount = 5;
  static constexpr std::uint64_t kBytesPerSlot = 1 << 20;

  MonitorTest();

  // Adds 12 racks, and waits until the placement is active.
  void create_cluster(int nodes_per_rack);
  void add_rack(int rack, int node_count);
  static RaftMember make_member(int index);
  void start_monitor(int index);
  SimulatedProcess& get_monitor_process(int index) { return *monitor_processes_.at(index); }
  SimulatedDisk& get_monitor_disk(int index) { return disks_.at(index); }
  int find_leader_index();
  std::uint64_t get_monitor_disk_bytes() const { return disks_.at(0).get_used_bytes(); }
  void crash_leader() { get_monitor_process(find_leader_index()).crash(CrashMode::kKill); }

  template <class Request>
  Future<Result<typename Request::Response>> start_call(Request request) {
    Future<Result<typename Request::Response>> future;
    client_process_.spawn(run_call(std::move(request), future));
    return future;
  }
  template <class Response>
  Result<Response> wait_for_result(Future<Result<Response>> future) {
    return simulator_.run_task(client_process_, await_future(future));
  }
  template <class Request>
  Result<typename Request::Response> try_call(Request request) {
    return wait_for_result(start_call(std::move(request)));
  }
  // Fails the test on an error.
  template <class Request>
  typename Request::Response call_leader(Request request) {
    auto result = try_call(std::move(request));
    EXPECT_TRUE(result) << result.error().message;
    return result.value_or(typename Request::Response{});
  }

  ClusterStatus get_status() { return call_leader(GetStatusRequest{}); }
  bool has_health_code(std::string_view code);
  void set_setting(std::string name, std::string value) {
    call_leader(SetSettingRequest{std::move(name), std::move(value)});
  }
  const ClusterMap& get_map() const { return *connection_.get_map(); }
  const NodeInfo& get_node(const std::string& name) const {
    return get_map().get_node(nodes_.at(name).id);
  }
  std::uint32_t count_slots(const std::string& name) const;
  bool wait_until(const std::function<bool()>& predicate, Duration timeout = 30s) {
    return simulator_.run_until(predicate, timeout);
  }
  // Stops the heartbeats, and waits until the nodes are marked down.
  void stop_nodes(const std::vector<std::string>& names);

  Simulator simulator_{1};
  std::map<std::string, ScriptedNode> nodes_;
  std::map<std::string, Address> node_addresses_;  // By default, each node has its own host.
  bool is_gateway_running_ = true;

 private:
  template <class Request>
  Task<> run_call(Request request, Future<Result<typename Request::Response>> future) {
    future.set_value(
        co_await connection_.call_leader(std::move(request), client_process_.get_time() + 10min));
  }
  template <class T>
  static Task<T> await_future(Future<T> future) {
    co_return co_await future;
  }
  HeartbeatRequest make_heartbeat(ScriptedNode& node) const;
  Task<> send_heartbeats(ScriptedNode& node);
  Task<> send_gateway_reports();

  std::map<int, SimulatedDisk> disks_;
  std::map<int, std::unique_ptr<SimulatedProcess>> monitor_processes_;
  SimulatedProcess client_process_{simulator_, "client", make_host(100)};
  ClusterConnection& connection_;
};

}  // namespace dodeca
