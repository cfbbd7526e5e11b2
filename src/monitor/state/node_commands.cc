#include <algorithm>

#include "map/id_ranges.h"
#include "map/map_changes.h"
#include "map/reopening.h"
#include "map/role_index.h"
#include "map/slot_holders.h"
#include "monitor/state/command_handlers.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

// With these limits, a sum over all nodes fits in 64 bits.
constexpr std::size_t kMaxNodeCount = 16'000;
constexpr std::uint64_t kMaxCapacityBytes = 1ULL << 50;

bool holds_slots(const ClusterMap& map, NodeId node) {
  return build_role_index(map).get_roles(node).holds_slots();
}

void mark_up(CommandContext context, NodeId id) {
  NodeInfo& node = context.map.get_node(id);
  NodeRecord& record = context.state.get_record(id);
  node.is_up = true;
  node.membership = record.is_draining ? NodeMembership::kDraining : NodeMembership::kIn;
  node.catch_up_epoch = context.map.epoch;
  node.has_reported = false;
  record.has_returned_under_lease |= node.is_declared_lost && node.lease;
  node.is_declared_lost = false;
  node.incomplete_groups.clear();
  record.lease_end_epoch = 0;
  record.may_share_rack = false;
}

void set_membership(ClusterMap& map, NodeId id, NodeMembership membership) {
  map.get_node(id).membership = membership;
  if (membership != NodeMembership::kIn) cancel_moves_to_node(map, id);
}

Status mark_out(CommandContext context, NodeId id) {
  const NodeInfo& node = context.map.get_node(id);
  if (node.is_up) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node={} is up; stop it first, or copy its pieces with: dodeca node drain {}",
                      node.name, node.name);
  }
  end_lease(context.map, id);
  set_membership(context.map, id, NodeMembership::kOut);
  context.state.get_record(id).lease_end_epoch = 0;
  return {};
}

Status remove_node(CommandContext context, NodeId id) {
  NodeInfo& node = context.map.get_node(id);
  if (holds_slots(context.map, id)) {
    return make_error(ErrorCode::kUnsafe, "node={} still holds slots", node.name);
  }
  end_lease(context.map, id);
  drop_retained_holder(context.map, id);
  set_membership(context.map, id, NodeMembership::kRemoved);
  node.is_up = false;
  return {};
}

void set_draining(CommandContext context, NodeId id, bool is_draining) {
  context.state.get_record(id).is_draining = is_draining;
  if (context.map.get_node(id).membership == NodeMembership::kOut) return;
  set_membership(context.map, id, is_draining ? NodeMembership::kDraining : NodeMembership::kIn);
}

// The remainder of a move has no budget, so it must not include the refill of an empty disk.
void convert_switches_to_rebuilds(ClusterMap& map, NodeId node) {
  for (const ShardId shard : build_role_index(map).switching_shards) {
    SlotAssignment& slot = map.get_slot(shard);
    slot.is_rebuild |=
        slot.owner == node || is_former_owner(map.get_group(shard.group), shard.slot, node);
  }
}

// A node that is known by its disk may start at the address of another one.
std::optional<NodeId> find_displaced_node(const ClusterMap& map, const RegisterNodeRequest& request,
                                          std::optional<NodeId> id) {
  if (!id || map.get_node(*id).disk_id != request.disk_id) return std::nullopt;
  for (const NodeId other : get_node_ids(map)) {
    if (other != id && contains_node(map, other) &&
        map.get_node(other).address == request.address) {
      return other;
    }
  }
  return std::nullopt;
}

Status validate_registration(const ClusterMap& map, const RegisterNodeRequest& request,
                             std::optional<NodeId> id) {
  DODECA_RETURN_IF_ERROR(validate_name("name", request.name));
  DODECA_RETURN_IF_ERROR(validate_name("rack", request.rack));
  if (request.capacity_bytes == 0 || request.capacity_bytes > kMaxCapacityBytes) {
    return make_error(ErrorCode::kInvalidArgument, "capacity_bytes={} must be in [1, {}]",
                      request.capacity_bytes, kMaxCapacityBytes);
  }
  for (const NodeId other : get_node_ids(map)) {
    if (other != id && contains_node(map, other) &&
        map.get_node(other).disk_id == request.disk_id) {
      return make_error(ErrorCode::kAlreadyExists, "disk_id={:016x} belongs to node={}, not to {}",
                        to_integer(request.disk_id), map.get_node(other).name, request.name);
    }
  }
  const std::optional<NodeId> displaced_node = find_displaced_node(map, request, id);
  if (displaced_node && map.get_node(*displaced_node).is_up) {
    return make_error(ErrorCode::kUnavailable, "address={} belongs to node={}, which is still up",
                      format_address(request.address), map.get_node(*displaced_node).name);
  }
  DODECA_RETURN_IF_ERROR(
      validate_address(map, request.address, displaced_node ? displaced_node : id));
  if (!id && map.nodes.size() >= kMaxNodeCount) {
    return make_error(ErrorCode::kFailedPrecondition, "the cluster has max_node_count={} nodes",
                      kMaxNodeCount);
  }
  const Epoch start_epoch = id ? map.get_node(*id).start_epoch : 0;
  if (request.previous_start_epoch != start_epoch) {
    return make_error(ErrorCode::kUnavailable,
                      "previous_start_epoch={} differs from start_epoch={} of node={}",
                      request.previous_start_epoch, start_epoch, request.name);
  }
  return {};
}

Status validate_restart(const ClusterMap& map, const RegisterNodeRequest& request, NodeId id) {
  const NodeInfo& node = map.get_node(id);
  // The second case is a cloned disk, or a move whose old process has not yet timed out.
  if (node.is_up && (node.disk_id != request.disk_id || node.address != request.address)) {
    return make_error(ErrorCode::kUnavailable, "node={} is up at address={} with disk_id={:016x}",
                      node.name, format_address(node.address), to_integer(node.disk_id));
  }
  if (node.rack != request.rack && (node.lease || holds_slots(map, id))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "node={} holds slots or a lease in rack={} and cannot change to rack={}; "
                      "drain it first",
                      node.name, node.rack, request.rack);
  }
  return {};
}

}  // namespace

Status check_node(const ClusterMap& map, NodeId node) {
  if (contains_node(map, node)) return {};
  return make_error(ErrorCode::kNotFound, "node_id={} does not exist", to_integer(node));
}

Status check_process(const ClusterMap& map, const NodeProcess& process) {
  DODECA_RETURN_IF_ERROR(check_node(map, process.node));
  if (map.get_node(process.node).boot_id == process.boot_id) return {};
  return make_error(ErrorCode::kFailedPrecondition, "boot_id={:016x} of node={} is not registered",
                    to_integer(process.boot_id), map.get_node(process.node).name);
}

Status check_version(const ClusterMap& map, const NodeVersion& version) {
  DODECA_RETURN_IF_ERROR(check_node(map, version.node));
  if (get_node_version(map.get_node(version.node)) == version.fence_epoch) return {};
  return make_error(ErrorCode::kStaleEpoch, "node={} has changed since fence_epoch={}",
                    map.get_node(version.node).name, version.fence_epoch);
}

Status validate_address(const ClusterMap& map, Address address, std::optional<NodeId> owner) {
  if (address.host == 0 || address.port == 0) {
    return make_error(ErrorCode::kInvalidArgument, "address={} must have a host and a port",
                      format_address(address));
  }
  const auto make_conflict = [&](std::string_view role, const std::string& name) {
    return make_error(ErrorCode::kAlreadyExists, "address={} belongs to {}={}",
                      format_address(address), role, name);
  };
  for (const NodeId id : get_node_ids(map)) {
    if (id != owner && contains_node(map, id) && map.get_node(id).address == address) {
      return make_conflict("node", map.get_node(id).name);
    }
  }
  for (const MonitorInfo& monitor : map.header.monitors) {
    if (monitor.address == address) return make_conflict("monitor", monitor.name);
  }
  return {};
}

std::vector<GroupId> select_owned_groups(const ClusterMap& map, NodeId node,
                                         std::vector<GroupId> groups) {
  std::erase_if(groups, [&](GroupId group) {
    return to_integer(group) >= map.groups.size() ||
           std::ranges::count(map.get_group(group).slots, node, &SlotAssignment::owner) == 0;
  });
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

Status execute_command(CommandContext context, const command::RegisterNode& command) {
  RegisterNodeRequest request = command.request;
  ClusterMap& map = context.map;
  if (request.placement_id != kNoPlacement && request.placement_id != map.header.placement_id) {
    return make_error(ErrorCode::kUnavailable,
                      "node={} has placement_id={:016x} and the monitors have {:016x}: they have "
                      "lost their state; stop them and run: dodeca monitor recover",
                      request.name, to_integer(request.placement_id),
                      to_integer(map.header.placement_id));
  }
  std::optional<NodeId> id = find_node_by_name(map, request.name);
  if (id && map.get_node(*id).boot_id == request.boot_id) return {};
  DODECA_RETURN_IF_ERROR(validate_registration(map, request, id));
  if (id) {
    std::set<std::string>& former_racks = context.state.get_record(*id).former_racks;
    const bool has_former_rack = former_racks.contains(request.rack);
    if (has_former_rack) request.rack = map.get_node(*id).rack;
    DODECA_RETURN_IF_ERROR(validate_restart(map, request, *id));
    if (!has_former_rack) former_racks.clear();
    // The addresses stay distinct, and are both right if the nodes have exchanged them.
    if (const std::optional<NodeId> other = find_displaced_node(map, request, id)) {
      map.get_node(*other).address = map.get_node(*id).address;
    }
    if (map.get_node(*id).rack != request.rack) cancel_moves_to_node(map, *id);
  } else {
    id = NodeId(map.nodes.size());
    map.nodes.push_back({.name = request.name, .disk_id = request.disk_id});
    context.state.node_records.emplace_back();
  }
  NodeInfo& node = map.get_node(*id);
  NodeRecord& record = context.state.get_record(*id);
  record.usage.traffic = {};
  if (node.disk_id != request.disk_id) {
    record.is_refilling = true;
    // The disk may be an earlier one of this node, with its pieces.
    record.has_returned_under_lease |= node.lease.has_value();
    cancel_reopening(map, *id);
    convert_switches_to_rebuilds(map, *id);
  }
  const bool joins_rack = std::exchange(node.rack, request.rack) != request.rack;
  node.address = request.address;
  node.capacity_bytes = request.capacity_bytes;
  node.disk_id = request.disk_id;
  node.boot_id = request.boot_id;
  node.start_epoch = node.fence_epoch = map.epoch;
  mark_up(context, *id);
  if (joins_rack && !holds_slots(map, *id)) inherit_rack_lease(context, *id);
  return {};
}

Status execute_command(CommandContext context, const command::SetLiveness& command) {
  DODECA_RETURN_IF_ERROR(check_process(context.map, command.process));
  const NodeId id = command.process.node;
  if (context.map.get_node(id).is_up == command.is_up) return {};
  if (command.is_up) {
    mark_up(context, id);
  } else {
    context.map.get_node(id).is_up = false;
    context.state.get_record(id).down_time = context.time;
  }
  return {};
}

Status execute_command(CommandContext context, const command::ReportGroups& command) {
  DODECA_RETURN_IF_ERROR(check_process(context.map, command.process));
  const NodeId id = command.process.node;
  NodeInfo& node = context.map.get_node(id);
  if (!node.is_up || command.map_epoch < node.catch_up_epoch) {
    return make_error(ErrorCode::kStaleEpoch, "node={} is down, or map_epoch={} is below {}",
                      node.name, command.map_epoch, node.catch_up_epoch);
  }
  node.has_reported = true;
  node.is_disk_full = command.is_disk_full;
  node.incomplete_groups = select_owned_groups(context.map, id, command.incomplete_groups);
  NodeRecord& record = context.state.get_record(id);
  if (node.incomplete_groups.empty()) record.is_refilling = false;
  if (command.map_epoch >= record.lease_end_epoch) record.lease_end_epoch = 0;
  return {};
}

Status execute_command(CommandContext context, const command::ReportUsage& command) {
  DODECA_RETURN_IF_ERROR(check_process(context.map, command.process));
  MonitorState& state = context.state;
  NodeUsage& usage = state.get_record(command.process.node).usage;
  const TrafficCounters previous_traffic = usage.traffic;
  usage.used_bytes = command.usage.used_bytes;
  usage.piece_bytes = command.usage.piece_bytes;
  // A new leader can receive a heartbeat that is older than the last committed one.
  add_traffic_increase(usage.traffic, previous_traffic, command.usage.traffic);
  add_traffic_increase(state.traffic, previous_traffic, usage.traffic);
  if (context.map.header.rebalance_state != RebalanceState::kIdle) {
    state.rebalance.moved_bytes += usage.traffic.moved_bytes - previous_traffic.moved_bytes;
  }
  return {};
}

Status execute_command(CommandContext context, const command::MarkOut& command) {
  DODECA_RETURN_IF_ERROR(check_version(context.map, command.version));
  return mark_out(context, command.version.node);
}

Status execute_command(CommandContext context, const command::RenameRack& command) {
  ClusterMap& map = context.map;
  DODECA_RETURN_IF_ERROR(validate_name("new_name", command.new_name));
  const auto has_rack = [&](const std::string& rack) {
    return std::ranges::count(map.header.monitors, rack, &MonitorInfo::rack) > 0 ||
           std::ranges::any_of(map.nodes, [&](const NodeInfo& node) {
             return node.rack == rack && node.membership != NodeMembership::kRemoved;
           });
  };
  if (!has_rack(command.name)) {
    const bool is_repeated = std::ranges::any_of(get_node_ids(map), [&](NodeId id) {
      return map.get_node(id).rack == command.new_name &&
             context.state.get_record(id).former_racks.contains(command.name);
    });
    if (is_repeated) return {};
    return make_error(ErrorCode::kNotFound, "rack=\"{}\" has no node and no monitor", command.name);
  }
  if (has_rack(command.new_name)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "rack={} exists, and two racks cannot be merged", command.new_name);
  }
  for (const NodeId id : get_node_ids(map)) {
    if (map.get_node(id).rack != command.name) continue;
    map.get_node(id).rack = command.new_name;
    std::set<std::string>& former_racks = context.state.get_record(id).former_racks;
    former_racks.insert(command.name);
    former_racks.erase(command.new_name);
  }
  for (MonitorInfo& monitor : map.header.monitors) {
    if (monitor.rack != command.name) continue;
    context.state.renamed_monitor_racks[monitor.id] = monitor.rack = command.new_name;
  }
  return {};
}

Status execute_command(CommandContext context, const command::ChangeNode& command) {
  DODECA_RETURN_IF_ERROR(check_node(context.map, command.node));
  switch (command.action) {
    case NodeAction::kDrain:
    case NodeAction::kUndrain:
      set_draining(context, command.node, command.action == NodeAction::kDrain);
      return {};
    case NodeAction::kRemove:
      return remove_node(context, command.node);
    case NodeAction::kDeclareLost:
      DODECA_RETURN_IF_ERROR(mark_out(context, command.node));
      context.state.get_record(command.node).may_share_rack = command.may_share_rack;
      cancel_reopening(context.map, command.node);
      context.map.get_node(command.node).is_declared_lost = true;
      return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown action={}", to_integer(command.action));
}

}  // namespace dodeca
