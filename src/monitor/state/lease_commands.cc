#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/machines.h"
#include "map/map_changes.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

Status check_nodes(const ClusterMap& map, const NodeSet& nodes) {
  for (const NodeId node : nodes) DODECA_RETURN_IF_ERROR(check_node(map, node));
  return {};
}

Status check_decision(const MaintenanceDecision& decision) {
  if (decision.outcome == AdmissionOutcome::kSafe) return {};
  return make_error(ErrorCode::kUnsafe, "{} placement groups would have under {} available pieces",
                    decision.unsafe_groups.size(), kWriteQuorum);
}

// Makes the lease of `node` granted, and starts its timer.
void start_lease_term(CommandContext context, NodeId node, Duration duration) {
  Lease lease = *context.map.get_node(node).lease;
  lease.state = LeaseState::kGranted;
  lease.epoch = context.map.epoch;
  lease.duration = duration;
  lease.expiry_time = context.time + duration;
  relax_lease(context.map, node, std::move(lease));
}

void grant_pending_leases(CommandContext context) {
  for (const NodeId node : get_pending_nodes(context.map)) {
    start_lease_term(context, node, context.map.get_node(node).lease->duration);
  }
  complete_barrier(context.map);
}

void withdraw_pending_leases(ClusterMap& map) {
  for (const NodeId node : get_pending_nodes(map)) set_lease(map, node, std::nullopt);
  set_barrier(map, std::nullopt);
}

// A barrier with a failed owner would last until that one is marked down, and then be repeated.
void omit_barrier_owners(const ClusterMap& map, const NodeSet& nodes,
                         MaintenanceDecision& decision) {
  if (nodes.empty() || map.header.feature_version < kFeatureVersion5) return;
  for (const GroupId group : get_group_ids(map)) {
    SlotSet& slots = decision.slots_by_group[to_integer(group)];
    SlotSet remaining_slots = slots;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (nodes.contains(map.get_slot({group, slot}).owner)) remaining_slots.erase(slot);
    }
    if ((remaining_slots - get_full_slots(map, group)).size() >= kWriteQuorum)
      slots = remaining_slots;
  }
}

void begin_barrier(CommandContext context, MaintenanceDecision decision) {
  if (decision.affected_group_count == 0) {
    grant_pending_leases(context);
    return;
  }
  ClusterMap& map = context.map;
  Barrier barrier{map.epoch, std::move(decision.slots_by_group)};
  if (map.barrier) {
    repeat_barrier(map, std::move(barrier));
    return;
  }
  for (const NodeId node : get_pending_nodes(map)) map.get_node(node).fence_epoch = map.epoch;
  set_barrier(map, std::move(barrier));
}

}  // namespace

void inherit_rack_lease(CommandContext context, NodeId id) {
  ClusterMap& map = context.map;
  if (map.header.feature_version < kFeatureVersion5 || map.get_node(id).lease) return;
  const auto leased_node = std::ranges::find_if(map.nodes, [&](const NodeInfo& node) {
    return node.rack == map.get_node(id).rack && node.lease && node.lease->covers_rack &&
           node.lease->state == LeaseState::kGranted;
  });
  if (leased_node == map.nodes.end()) return;
  set_lease(map, id, leased_node->lease);
  context.state.get_record(id).lease_time = context.time;
  start_lease_term(context, id, leased_node->lease->duration);
}

void end_lease(ClusterMap& map, NodeId node) {
  const std::optional<Lease>& lease = map.get_node(node).lease;
  if (!lease) return;
  if (lease->state == LeaseState::kPending) {
    withdraw_pending_leases(map);
  } else if (has_caught_up(map.get_node(node))) {
    relax_lease(map, node, std::nullopt);
  } else {
    // A monitor recovery infers the grace period of the node from this fence.
    set_lease(map, node, std::nullopt);
  }
}

NodeSet get_pending_nodes(const ClusterMap& map) {
  NodeSet nodes;
  for (const NodeId id : get_node_ids(map)) {
    const std::optional<Lease>& lease = map.get_node(id).lease;
    if (lease && lease->state == LeaseState::kPending) nodes.insert(id);
  }
  return nodes;
}

NodeSet select_unleased_nodes(const ClusterMap& map, const NodeSet& nodes) {
  NodeSet unleased_nodes = nodes;
  std::erase_if(unleased_nodes, [&](NodeId node) { return map.get_node(node).lease.has_value(); });
  return unleased_nodes;
}

NodeSet find_failed_barrier_owners(const ClusterMap& map) {
  NodeSet nodes;
  for (const GroupId group : get_group_ids(map)) {
    const SlotSet barrier_slots = get_barrier_slots(map, group);
    if (barrier_slots.empty()) continue;
    const SlotSet available_slots = get_available_slots(map, group);
    for (int slot = 0; slot < kSlotCount; ++slot) {
      const NodeId owner = map.get_group(group).slots[slot].owner;
      if (barrier_slots.contains(slot) && (!available_slots.contains(slot) ||
                                           map.get_node(owner).start_epoch >= map.barrier->epoch)) {
        nodes.insert(owner);
      }
    }
  }
  return nodes;
}

Status execute_command(CommandContext context, const command::BeginLease& command) {
  ClusterMap& map = context.map;
  DODECA_RETURN_IF_ERROR(check_nodes(map, command.nodes));
  DODECA_RETURN_IF_ERROR(validate_lease_duration(map, command.duration));
  if (map.barrier) {
    return make_error(ErrorCode::kUnsafe, "the lease request of barrier_epoch={} is pending",
                      map.barrier->epoch);
  }
  MaintenanceDecision decision =
      evaluate_maintenance(map, select_unleased_nodes(map, command.nodes));
  DODECA_RETURN_IF_ERROR(check_decision(decision));
  const HostSet hosts = command.is_process_only ? HostSet() : get_hosts(map, command.nodes);
  if (!evaluate_monitor_maintenance(map, command.down_monitors, {command.racks, hosts}).is_safe) {
    return make_error(ErrorCode::kUnsafe, "the monitors would lose their majority");
  }
  for (const NodeId id : command.nodes) {
    const NodeInfo& node = map.get_node(id);
    const bool covers_rack = command.racks.contains(node.rack);
    if (!node.lease) {
      set_lease(map, id,
                Lease{.epoch = map.epoch,
                      .duration = command.duration,
                      .reason = command.reason,
                      .covers_rack = covers_rack,
                      .is_process_only = command.is_process_only,
                      .holder = command.holder});
      context.state.get_record(id).lease_time = context.time;
      context.state.get_record(id).has_returned_under_lease = false;
    } else if (decision.affected_group_count == 0) {
      // Otherwise the request may be withdrawn, and nothing of it must outlast that.
      Lease lease = *node.lease;
      lease.covers_rack |= covers_rack;
      lease.is_process_only &= command.is_process_only;
      if (lease != *node.lease) set_lease(map, id, std::move(lease));
    }
  }
  omit_barrier_owners(map, command.silent_nodes, decision);
  begin_barrier(context, std::move(decision));
  return {};
}

Status execute_command(CommandContext context, const command::FinishBarrier& command) {
  ClusterMap& map = context.map;
  if (!map.barrier || map.barrier->epoch != command.barrier_epoch) {
    return make_error(ErrorCode::kStaleEpoch, "barrier_epoch={} has ended", command.barrier_epoch);
  }
  if (command.outcome == command::BarrierOutcome::kGrant) {
    if (!find_failed_barrier_owners(map).empty()) {
      return make_error(ErrorCode::kUnsafe, "an owner of barrier_epoch={} is unavailable",
                        command.barrier_epoch);
    }
    grant_pending_leases(context);
  } else if (command.outcome == command::BarrierOutcome::kRetry) {
    MaintenanceDecision decision = evaluate_maintenance(map, get_pending_nodes(map));
    DODECA_RETURN_IF_ERROR(check_decision(decision));
    begin_barrier(context, std::move(decision));
  } else {
    withdraw_pending_leases(map);
  }
  return {};
}

Status execute_command(CommandContext context, const command::ExtendLeases& command) {
  DODECA_RETURN_IF_ERROR(check_nodes(context.map, command.nodes));
  if (!command.is_remainder)
    DODECA_RETURN_IF_ERROR(validate_lease_duration(context.map, command.duration));
  for (const NodeId id : command.nodes) {
    DODECA_RETURN_IF_ERROR(check_granted_lease(context.map.get_node(id)));
  }
  for (const NodeId id : command.nodes) start_lease_term(context, id, command.duration);
  return {};
}

Status execute_command(CommandContext context, const command::ReleaseLeases& command) {
  DODECA_RETURN_IF_ERROR(check_nodes(context.map, command.nodes));
  for (const NodeId id : command.nodes) {
    const std::optional<Lease>& lease = context.map.get_node(id).lease;
    if (lease && lease->state == LeaseState::kGranted) {
      context.state.get_record(id).lease_end_epoch = context.map.epoch;
    }
    end_lease(context.map, id);
  }
  return {};
}

Status execute_command(CommandContext context, const command::ExpireLease& command) {
  DODECA_RETURN_IF_ERROR(check_version(context.map, command.version));
  return execute_command(context, command::ReleaseLeases{{command.version.node}});
}

}  // namespace dodeca
