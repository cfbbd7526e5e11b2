#include "simulation/cluster/checkers/status_checker.h"

#include "map/availability.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

// How often a comparison is repeated because the contents of a group have changed during it.
constexpr int kMaxRetryCount = 8;
constexpr Duration kStatusTimeout = 30s;

// The slots of one group whose owners serve requests.
struct GroupContents {
  SlotSet current_slots;   // Hold the pieces of the highest version of every key.
  SlotSet complete_slots;  // Also hold every other version, and the pieces of each staged write.

  bool operator==(const GroupContents&) const = default;
};

Store* find_serving_store(const Machine& machine) {
  const bool is_serving =
      machine.node != nullptr && machine.is_running() && !machine.is_disk_stalled;
  return is_serving ? &machine.node->get_store() : nullptr;
}

std::map<WriteId, WriteRecord> collect_versions(const std::array<Store*, kSlotCount>& stores,
                                                GroupId group) {
  std::map<WriteId, WriteRecord> versions;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (stores[slot] == nullptr) continue;
    const auto writes = stores[slot]->list_writes({group, slot}, {}, SIZE_MAX);
    for (const auto& [id, state, superseded_date] : writes.value()) {
      if (state == WriteState::kStaged) continue;
      versions[id] = stores[slot]->find_write({group, slot}, id).value().value().record;
    }
  }
  return versions;
}

GroupContents inspect_group(SimulatedCluster& cluster, GroupId group) {
  std::array<Store*, kSlotCount> stores{};
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    stores[slot] =
        find_serving_store(cluster.get_node(cluster.get_map().get_slot({group, slot}).owner));
  }
  const std::map<WriteId, WriteRecord> versions = collect_versions(stores, group);
  std::map<ObjectKey, Tag> highest_tags;
  for (const auto& [id, record] : versions) {
    highest_tags[record.key] = std::max(highest_tags[record.key], record.version->tag);
  }
  GroupContents contents;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (stores[slot] == nullptr) continue;
    contents.current_slots.insert(slot);
    const ShardStatus* status = stores[slot]->find_shard(group);
    if (status != nullptr && status->incomplete_write_count == 0)
      contents.complete_slots.insert(slot);
    for (const auto& [id, record] : versions) {
      const auto write = stores[slot]->find_write({group, slot}, id).value();
      if (!write || write->record.get_state() < record.get_state())
        contents.complete_slots.erase(slot);
      if ((!write || !write->has_pieces) && record.version->tag == highest_tags[record.key]) {
        contents.current_slots.erase(slot);
      }
    }
  }
  return contents;
}

std::vector<GroupContents> inspect_groups(SimulatedCluster& cluster) {
  std::vector<GroupContents> contents;
  for (const GroupId group : get_group_ids(cluster.get_map())) {
    contents.push_back(inspect_group(cluster, group));
  }
  return contents;
}

void check_pieces(SimulatedCluster& cluster, const ClusterStatus& status) {
  const ClusterMap& map = cluster.get_map();
  std::map<std::uint32_t, std::uint32_t> expected_counts;
  for (const GroupId group : get_group_ids(map)) {
    const GroupContents contents = inspect_group(cluster, group);
    const SlotSet available_slots = get_available_slots(map, group);
    ++expected_counts[available_slots.size()];
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const SlotAssignment& assignment = map.get_slot({group, slot});
      const NodeInfo& owner = map.get_node(assignment.owner);
      const Machine& machine = cluster.get_node(assignment.owner);
      const bool is_current = contents.current_slots.contains(slot);
      if (available_slots.contains(slot) && !is_current) {
        cluster.report.add_violation("status: counts a piece of group={} that node={} lacks",
                                     to_integer(group), owner.name);
      }
      if (!available_slots.contains(slot) && contents.complete_slots.contains(slot) &&
          !owner.lease && assignment.previous_holder == kNoNode) {
        cluster.report.add_violation("status: omits the pieces of group={} on node={}",
                                     to_integer(group), owner.name);
      }
      if (!is_current && find_serving_store(machine) != nullptr &&
          assignment.previous_holder == kNoNode &&
          std::ranges::find(status.nodes, owner.name, &NodeStatus::name)->backlog_pieces == 0) {
        cluster.report.add_violation("status: node={} lacks a piece and has no backlog",
                                     owner.name);
      }
    }
  }
  if (status.group_count_by_available_pieces != expected_counts) {
    cluster.report.add_violation("status: the group counts differ from those of epoch={}",
                                 map.epoch);
  }
}

NodeBytes get_bytes(const auto& source) {
  return {source.used_bytes, source.reclaimable_bytes, source.capacity_bytes};
}

Task<> fetch_status(Machine& machine, std::optional<Result<ClusterStatus>>& status) {
  status.emplace(co_await machine.connection->call_leader(
      GetStatusRequest{}, machine.process->get_time() + kStatusTimeout));
}

void check_settled_status(SimulatedCluster& cluster, int remaining_retry_count) {
  const std::vector<GroupContents> initial_contents = inspect_groups(cluster);
  const SampledStatus sampled = sample_status(cluster);
  const Result<ClusterStatus>& status = sampled.status;
  if (!status) cluster.report.add_violation("status: {}", status.error().message);
  if (!cluster.report.violation.empty() || status->epoch != cluster.get_map().epoch) return;
  // A full node can reclaim space and finish a repair long after the last request. The status
  // follows with its next heartbeat.
  if (remaining_retry_count > 0 && inspect_groups(cluster) != initial_contents) {
    cluster.report.count_event("check: status repeated after a repair");
    check_settled_status(cluster, remaining_retry_count - 1);
    return;
  }
  check_pieces(cluster, *status);
  check_status_bytes(cluster, sampled);
  cluster.report.count_event("check: status against the disks");
}

}  // namespace

SampledStatus sample_status(SimulatedCluster& cluster) {
  SampledStatus sampled;
  std::optional<Result<ClusterStatus>> status;
  const auto add_samples = [&] {
    for (const Machine* machine : cluster.get_nodes()) {
      const Store* store = find_serving_store(*machine);
      if (store != nullptr) sampled.node_bytes[machine].insert(get_bytes(store->get_usage()));
    }
    return status.has_value();
  };
  cluster.simulator.run_until(add_samples, 3 * kHeartbeatInterval);
  cluster.get_operator().process->spawn(fetch_status(cluster.get_operator(), status));
  cluster.simulator.run_until(add_samples, 2 * kStatusTimeout);
  sampled.status = std::move(status).value();
  return sampled;
}

void check_status_bytes(SimulatedCluster& cluster, const SampledStatus& sampled) {
  for (const Machine* machine : cluster.get_nodes()) {
    const auto samples = sampled.node_bytes.find(machine);
    if (find_serving_store(*machine) == nullptr || samples == sampled.node_bytes.end()) continue;
    const NodeStatus& node =
        *std::ranges::find(sampled.status->nodes, machine->name, &NodeStatus::name);
    SimulatedDisk* slow_disk = machine->disk->find_slow_disk();
    const std::uint64_t disk_bytes =
        machine->disk->get_options().capacity_bytes +
        (slow_disk != nullptr ? slow_disk->get_options().capacity_bytes : 0);
    if (!samples->second.contains(get_bytes(node)) ||
        node.capacity_bytes >
            std::max(node.used_bytes, disk_bytes) + cluster.get_options().reserve_file_bytes) {
      cluster.report.add_violation(
          "status: node={} has used_bytes={} reclaimable_bytes={} capacity_bytes={}, unlike its "
          "disk",
          node.name, node.used_bytes, node.reclaimable_bytes, node.capacity_bytes);
    }
    cluster.report.count_event("check: bytes of a node in the status");
  }
}

void check_status_against_disks(SimulatedCluster& cluster) {
  check_settled_status(cluster, kMaxRetryCount);
}

void check_status_against_requests(CheckedCluster& cluster) {
  const Result<ClusterStatus> status = cluster.call_leader(GetStatusRequest{});
  if (!status) cluster.report.add_violation("status: {}", status.error().message);
  if (!cluster.report.violation.empty()) return;
  const bool promises_writes = status->summary == "reads and writes are available";
  const bool promises_reads = promises_writes || status->summary.starts_with("reads are available");
  const bool denies_writes = status->summary.ends_with("writes fail for lack of space");
  if (!promises_writes && status->health != Health::kCritical) {
    cluster.report.add_violation("status: summary=\"{}\" is not critical", status->summary);
  }
  // A full node can have room for less than two blocks.
  const std::size_t size = denies_writes ? kMaxSimulatedObjectSize : 1000;
  for (int index = 0; index < cluster.workload.get_key_count(); ++index) {
    for (const OperationKind kind : {OperationKind::kGet, OperationKind::kPut}) {
      const bool is_write = kind == OperationKind::kPut;
      const bool has_succeeded =
          cluster.run_operation({kind, cluster.get_gateways()[0], index, size});
      if (has_succeeded ? is_write && denies_writes : is_write ? promises_writes : promises_reads) {
        cluster.report.add_violation("status: summary=\"{}\", but a request had error=\"{}\"",
                                     status->summary,
                                     has_succeeded ? "" : cluster.workload.get_last_error());
      }
      // Each failure takes a timeout.
      if (!has_succeeded) return;
    }
  }
}

void check_status_under_faults(CheckedCluster& cluster, Random& random) {
  MachineList victims;
  const auto add_faults = [&](int count) {
    for (; count > 0; --count) {
      Machine* machine = random.draw_element(cluster.get_nodes());
      if (machine->is_destroyed || std::ranges::count(victims, machine) > 0) continue;
      victims.push_back(machine);
      cluster.set_free_bytes(*machine, 0);
    }
  };
  add_faults(random.draw_between(1, 2));
  for (int count = 0; count < 8; ++count) {
    cluster.run_operation({OperationKind::kPut, cluster.get_gateways()[0],
                           cluster.workload.draw_key_index(), 1 + random.draw_below(200'000)});
  }
  add_faults(random.draw_between(0, 2));
  cluster.simulator.run_for(kStatusSettleDuration);
  check_status_against_disks(cluster);
  check_status_against_requests(cluster);
  for (Machine* machine : victims) cluster.set_free_bytes(*machine, std::nullopt);
}

}  // namespace dodeca
