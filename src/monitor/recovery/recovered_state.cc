#include "monitor/recovery/recovered_state.h"

#include "map/id_ranges.h"
#include "map/map_changes.h"
#include "map/role_index.h"
#include "monitor/state/archived_records.h"
#include "monitor/state/command_handlers.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

// Leaves room for monitors whose addition no surviving map records.
constexpr std::uint64_t kMonitorIdGap = 100;

// Raft messages and probe replies name a monitor id, so no old monitor can pass for a new one.
Status replace_monitors(MonitorState& state, MonitorInfo monitor) {
  std::set<MonitorId>& used_ids = state.used_monitor_ids;
  for (const MonitorInfo& old_monitor : state.map.header.monitors) used_ids.insert(old_monitor.id);
  const std::uint64_t highest_id = used_ids.empty() ? 0 : to_integer(*used_ids.rbegin());
  if (highest_id + kMonitorIdGap > UINT32_MAX) {
    return make_error(ErrorCode::kFailedPrecondition, "no id is left above monitor_id={}",
                      highest_id);
  }
  for (std::uint64_t offset = 1; offset <= kMonitorIdGap; ++offset) {
    used_ids.insert(MonitorId(highest_id + offset));
  }
  monitor.id = *used_ids.rbegin();
  state.map.header.monitors.clear();
  state.reserved_monitor.reset();
  DODECA_RETURN_IF_ERROR(validate_name("name", monitor.name));
  DODECA_RETURN_IF_ERROR(validate_name("rack", monitor.rack));
  DODECA_RETURN_IF_ERROR(validate_address(state.map, monitor.address, std::nullopt));
  state.map.header.monitors.push_back(std::move(monitor));
  return {};
}

void fence_node(MonitorState& state, NodeId id) {
  NodeInfo& node = state.map.get_node(id);
  if (node.lease && node.lease->state == LeaseState::kPending) node.lease.reset();
  // The map has no grace periods, but the end of a lease fences its node, and a return ends them.
  const bool may_have_grace_period = !node.lease && node.membership < NodeMembership::kOut &&
                                     node.fence_epoch >= node.catch_up_epoch &&
                                     node.fence_epoch != node.start_epoch;
  node.fence_epoch = node.catch_up_epoch = state.map.epoch;
  node.has_reported = false;
  node.incomplete_groups.clear();
  NodeRecord& record = state.get_record(id);
  record.lease_end_epoch = may_have_grace_period ? state.map.epoch : 0;
  if (node.membership != NodeMembership::kOut) {
    record.is_draining = node.membership == NodeMembership::kDraining;
    record.may_share_rack = false;
  }
}

// Resets the parts of the node records that describe another process or state than `map` has.
void reset_outdated_records(MonitorState& state, const ClusterMap& map) {
  for (const NodeId id : get_node_ids(state.map)) {
    if (to_integer(id) >= map.nodes.size()) break;
    const NodeInfo& previous_node = state.map.get_node(id);
    NodeRecord& record = state.get_record(id);
    if (previous_node.boot_id != map.get_node(id).boot_id) record.usage.traffic = {};
    if (previous_node != map.get_node(id)) record.down_time = record.lease_time = {};
  }
}

void pause_rebalance(MonitorState& state) {
  if (state.map.header.rebalance_state == RebalanceState::kIdle) return;
  state.map.header.rebalance_state = RebalanceState::kPaused;
  state.rebalance.start_epoch = state.map.epoch;
  state.rebalance.total_move_count = std::max<std::size_t>(
      state.rebalance.total_move_count, build_role_index(state.map).moving_shards.size());
}

}  // namespace

Result<MonitorState> make_recovered_state(MonitorState base, const ClusterMap& map, Epoch epoch,
                                          MonitorInfo monitor) {
  MonitorState state = std::move(base);
  // The record of an older map may be that of another plan.
  if (state.map != map) state.rebalance = {};
  reset_outdated_records(state, map);
  state.map = map;
  state.map.epoch = epoch;
  state.map.barrier.reset();
  // Every process must accept this map, also one that has followed another history.
  state.map.header.history_segments.clear();
  record_segment(state.map, epoch);
  // A node that missed the recovery may have collected garbage under a later horizon.
  state.map.header.write_horizon = state.map.header.next_write_horizon = epoch;
  state.node_records.resize(map.nodes.size());
  if (map.header.feature_version >= kMinServedFeatureVersion) {
    restore_node_records(state);
  } else {
    state.map.header.feature_version = kMinServedFeatureVersion;
    state.map.header.version_3_epoch = epoch;
  }
  DODECA_RETURN_IF_ERROR(replace_monitors(state, std::move(monitor)));
  advance_witness_epoch(state.map);
  for (const NodeId id : get_node_ids(map)) fence_node(state, id);
  pause_rebalance(state);
  return state;
}

}  // namespace dodeca
