#include "unit/monitor/monitor_fixture.h"

#include "cluster/client_traffic.h"
#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/role_index.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kGroupCount = 32;

ClusterCredentials make_credentials() { return {ClusterId{1}, "monitor test secret"}; }

Address make_address(int host_index) { return {make_host(host_index), 7000}; }

}  // namespace

MonitorTest::MonitorTest()
    : connection_(client_process_.create_object<ClusterConnection>(
          client_process_, ConnectionOptions{make_credentials(),
                                             {make_address(1), make_address(2), make_address(3)},
                                             client_process_.get_host()})) {
  for (int index = 0; index < kMonitorCount; ++index) start_monitor(index);
  client_process_.spawn(send_gateway_reports());
}

RaftMember MonitorTest::make_member(int index) {
  return {MonitorId(index + 1), fmt::format("mon{}", index), fmt::format("r{}", index),
          make_address(index + 1)};
}

void MonitorTest::start_monitor(int index) {
  const RaftMember member = make_member(index);
  MonitorOptions options{member.id, member.address, make_credentials()};
  for (int other = 0; other < kMonitorCount; ++other) {
    options.initial_members.push_back(make_member(other));
  }
  monitor_processes_.erase(index);
  monitor_processes_[index] =
      std::make_unique<SimulatedProcess>(simulator_, member.name, member.address.host);
  SimulatedProcess& process = get_monitor_process(index);
  SimulatedDisk& disk = disks_.try_emplace(index, simulator_).first->second;
  Directory& directory = process.adopt_object(disk.open_directory(process));
  process.adopt_object(
      simulator_.run_task(process, Monitor::start(process, directory, options)).value());
}

int MonitorTest::find_leader_index() {
  const std::vector<MonitorStatus> monitors = get_status().monitors;
  return to_integer(std::ranges::find(monitors, true, &MonitorStatus::is_leader)->id) - 1;
}

void MonitorTest::add_rack(int rack, int node_count) {
  for (int index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("r{}n{}", rack, index);
    if (nodes_.contains(name)) continue;
    const int id = nodes_.size();
    node_addresses_.try_emplace(name, make_address(1000 + id));
    call_leader(RegisterNodeRequest{name, fmt::format("r{}", rack), node_addresses_.at(name),
                                    1 << 30, DiskId(id), BootId(id)});
    client_process_.spawn(send_heartbeats(nodes_[name] = {NodeId(id)}));
  }
}

void MonitorTest::create_cluster(int nodes_per_rack) {
  for (int rack = 0; rack < kSlotCount; ++rack) add_rack(rack, nodes_per_rack);
  call_leader(InitializePlacementRequest{kGroupCount});
  ASSERT_TRUE(
      wait_until([&] { return get_map().header.placement_state == PlacementState::kActive; }));
}

bool MonitorTest::has_health_code(std::string_view code) {
  return std::ranges::count(get_status().health_checks, code, &HealthCheck::code) > 0;
}

std::uint32_t MonitorTest::count_slots(const std::string& name) const {
  return build_role_index(get_map()).get_roles(nodes_.at(name).id).slot_count;
}

void MonitorTest::stop_nodes(const std::vector<std::string>& names) {
  for (const std::string& name : names) nodes_.at(name).is_running = false;
  for (const std::string& name : names) {
    ASSERT_TRUE(wait_until([&] { return !get_node(name).is_up; }));
  }
}

HeartbeatRequest MonitorTest::make_heartbeat(ScriptedNode& node) const {
  const ClusterMap& map = get_map();
  HeartbeatRequest heartbeat{.node = node.id,
                             .boot_id = BootId(to_integer(node.id)),
                             .sequence_number = ++node.sequence_number,
                             .map_epoch = map.epoch,
                             .traffic = node.traffic,
                             .is_disk_full = node.is_disk_full};
  heartbeat.durable_map_epoch = map.epoch;
  heartbeat.incomplete_groups = node.incomplete_groups;
  if (map.barrier && node.completes_barriers)
    heartbeat.completed_barrier_epoch = map.barrier->epoch;
  for (const ShardId shard : get_shard_ids(map)) {
    const SlotAssignment& slot = map.get_slot(shard);
    if (slot.owner == node.id) {
      heartbeat.used_bytes = heartbeat.piece_bytes += kBytesPerSlot;
      if (slot.previous_holder != kNoNode && node.verifies_slots) {
        heartbeat.verified_shards.push_back({shard, slot.ownership_epoch});
      }
    } else if (slot.destination == node.id && is_move_runnable(map, shard)) {
      if (node.completes_copies) heartbeat.copied_shards.push_back({shard, slot.ownership_epoch});
      heartbeat.runnable_copy_count += !node.completes_copies;
    }
  }
  return heartbeat;
}

Task<> MonitorTest::send_gateway_reports() {
  const ReportTrafficRequest report{.gateway_name = "idle"};
  while (true) {
    const TimePoint deadline = client_process_.get_time() + kTrafficReportInterval;
    if (is_gateway_running_) std::ignore = co_await connection_.call_leader(report, deadline);
    co_await client_process_.sleep_until(deadline);
  }
}

Task<> MonitorTest::send_heartbeats(ScriptedNode& node) {
  while (true) {
    const TimePoint deadline = client_process_.get_time() + kHeartbeatInterval;
    if (node.is_running) {
      const auto response = co_await connection_.call_leader(make_heartbeat(node), deadline);
      node.last_response = response.value_or(node.last_response);
    }
    co_await client_process_.sleep_until(deadline);
  }
}

}  // namespace dodeca
