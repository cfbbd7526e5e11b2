#include "monitor/status/cluster_status.h"

#include <algorithm>
#include <numeric>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "monitor/status/capacity.h"
#include "monitor/status/early_warnings.h"
#include "monitor/status/node_reports.h"
#include "monitor/status/node_status.h"

namespace dodeca {
namespace {

constexpr double kNearlyFullRatio = 0.85;
constexpr Duration kGatewayTimeout = 5 * kTrafficReportInterval;

class StatusBuilder {
 public:
  StatusBuilder(const LeaderContext& context, const ClusterMap& map,
                const FailureDetector& detector)
      : context_(context), map_(map), detector_(detector) {}

  ClusterStatus build_status(HistoryVerifier& verifier, RebalanceStatus rebalance,
                             const RebuildScheduler& rebuilds, const GatewayRegistry& gateways) && {
    status_ = {.epoch = map_.epoch,
               .time = context_.runtime.get_wall_time(),
               .placement_state = map_.header.placement_state,
               .rebalance = std::move(rebalance),
               .traffic = context_.state.traffic};
    add_traffic_increase(status_.traffic, {}, detector_.get_uncommitted_traffic());
    add_monitors();
    add_nodes();
    add_groups();
    check_nodes();
    check_unreachable_nodes();
    check_confirmation(verifier);
    check_early_warnings(context_, checks_);
    add_gateways(gateways);
    check_node_reports(context_, detector_, checks_);
    status_.lost_object_count = check_lost_objects(context_, detector_, checks_);
    check_stalled_repairs(context_, detector_, rebuilds.get_sourceless_slot_count(), checks_);
    check_stalled_moves(context_, detector_, checks_);
    if (const std::size_t count = rebuilds.get_blocked_slot_count(); count > 0) {
      checks_.add_check(HealthCode::kRebuildBlocked, std::to_string(count));
    }
    checks_.fill_status(status_);
    status_.summary = describe_availability();
    return std::move(status_);
  }

 private:
  template <class Predicate>
  NodeSet select_nodes(Predicate predicate) const {
    NodeSet nodes;
    for (const NodeId id : get_node_ids(map_)) {
      if (contains_node(map_, id) && predicate(id, map_.get_node(id))) nodes.insert(id);
    }
    return nodes;
  }

  // For a condition that no timer ends.
  template <class Predicate>
  void add_untimed_check(HealthCode code, Predicate predicate) {
    checks_.add_list_check(code, get_node_names(map_, select_nodes(predicate)));
  }

  void check_confirmation(HistoryVerifier& verifier) {
    if (verifier.has_command_confirmation()) return;
    std::string detail = fmt::format("{} owners of one placement group must answer",
                                     verifier.get_required_owner_count());
    if (verifier.awaits_acceptance_of_copy()) {
      detail = fmt::format(
          "the leader's directory is a copy, so {} owners of every placement group must answer",
          kWriteQuorum);
    }
    const NodeSet waiting_nodes =
        select_nodes([this](NodeId id, const NodeInfo&) { return context_.awaits_admission(id); });
    if (!waiting_nodes.empty()) {
      detail +=
          "; running and waiting for that: " + format_names(get_node_names(map_, waiting_nodes));
    }
    checks_.add_check(HealthCode::kMonitorsUnconfirmed, detail);
  }

  void add_monitors() {
    const std::optional<MonitorId> leader = context_.raft.get_status().leader;
    const std::set<MonitorId> down_monitors = context_.get_down_monitors();
    const std::set<std::string> leased_racks = get_leased_racks(map_);
    std::vector<std::string> down_names;
    for (const MonitorInfo& monitor : map_.header.monitors) {
      const bool is_in_quorum = monitor.is_voter && !down_monitors.contains(monitor.id);
      status_.monitors.push_back({monitor.name, monitor.rack, monitor.address, monitor.id == leader,
                                  is_in_quorum, monitor.is_voter, monitor.id});
      if (is_in_quorum) continue;
      down_names.push_back(monitor.name + (leased_racks.contains(monitor.rack)
                                               ? " (its rack is in maintenance)"
                                               : ""));
    }
    checks_.add_list_check(HealthCode::kMonitorDown, down_names);
  }

  std::string describe_availability() const {
    if (map_.header.placement_state != PlacementState::kActive) {
      return "reads and writes are not available yet";
    }
    if (checks_.contains_check(HealthCode::kMonitorsUnconfirmed)) {
      return "these monitors reach too few nodes to serve, and this status may be outdated";
    }
    if (checks_.contains_check(HealthCode::kGatewaysDown)) {
      return fmt::format("reads and writes are not available, because no gateway {}",
                         status_.gateways.empty() ? "is running" : "reaches enough nodes");
    }
    if (checks_.contains_check(HealthCode::kReadsAtRisk)) {
      return "reads and writes of some objects may fail";
    }
    std::string summary = "reads and writes are available";
    if (full_group_count_ > 0) {
      summary = fmt::format("reads are available; writes {}fail for lack of space",
                            full_group_count_ < status_.group_count ? "of some objects " : "");
    } else if (checks_.contains_check(HealthCode::kWritesAtRisk)) {
      summary = "reads are available; writes of some objects may fail";
    }
    if (checks_.contains_check(HealthCode::kObjectsLost)) summary += "; reads of lost objects fail";
    return summary;
  }

  void add_gateways(const GatewayRegistry& gateways) {
    const TimePoint now = context_.get_time();
    status_.gateways = gateways.list_gateways(now, kGatewayTimeout);
    if (status_.gateways.empty() && detector_.is_grace_period_over() &&
        now >= context_.election_time + kGatewayTimeout) {
      checks_.add_check(HealthCode::kGatewaysDown, "none reports to the leader");
    }
    const std::vector<std::string> names = detector_.get_gateways().list_isolated_gateways(now);
    checks_.add_list_check(HealthCode::kGatewayIsolated, names);
    if (!names.empty() && !detector_.get_gateways().has_serving_gateway(now)) {
      checks_.add_check(HealthCode::kGatewaysDown, "none reaches enough nodes");
    }
  }

  void check_unreachable_nodes() {
    std::vector<std::string> descriptions;
    for (const NodeId id : reachability_.list_unreachable_nodes()) {
      const NodeInfo& node = map_.get_node(id);
      if (!node.is_up || node.lease) continue;
      const auto entry = std::ranges::find(status_.nodes, node.name, &NodeStatus::name);
      if (entry != status_.nodes.end()) entry->is_unreachable = true;
      descriptions.push_back(fmt::format("{} (from {})", node.name,
                                         format_names(reachability_.list_affected_gateways(id))));
    }
    std::ranges::sort(descriptions);
    checks_.add_list_check(HealthCode::kNodeUnreachable, descriptions);
  }

  // Returns whether the group would have a write quorum if its full owners had space.
  bool is_group_full(GroupId group) const {
    int running_count = 0;
    int full_count = 0;
    for (const SlotAssignment& slot : map_.get_group(group).slots) {
      const NodeInfo& owner = map_.get_node(slot.owner);
      if (!owner.is_up || owner.lease) continue;
      ++running_count;
      full_count += full_nodes_.contains(slot.owner);
    }
    return running_count >= kWriteQuorum && running_count - full_count < kWriteQuorum;
  }

  void add_nodes() {
    std::vector<NodeCapacity> capacities;
    for (const NodeId id : get_node_ids(map_)) {
      if (!contains_node(map_, id)) continue;
      const NodeStatus& node =
          status_.nodes.emplace_back(make_node_status(context_, detector_, id));
      if (node.is_in) {
        capacities.push_back(
            {node.name, node.slot_count, node.used_bytes, detector_.get_space(id)});
      }
      status_.rebuilding_slot_count +=
          node.is_in ? context_.role_index.get_roles(id).rebuilding_slot_count : node.slot_count;
    }
    fill_capacity(capacities, map_.groups.size(), status_);
    std::ranges::sort(status_.nodes, {}, &NodeStatus::name);
  }

  // Their owners lack pieces but still count for writes, so they raise only NODE_SLOW.
  int count_lagging_slots(GroupId group, SlotSet slots) const {
    int count = 0;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      const HeartbeatRequest* heartbeat =
          detector_.find_heartbeat(map_.get_slot({group, slot}).owner);
      count += slots.contains(slot) && heartbeat != nullptr &&
               std::ranges::binary_search(heartbeat->lagging_groups, group);
    }
    return count;
  }

  void add_groups() {
    status_.group_count = map_.groups.size();
    // For health, the brief switch of a rebalance is no degradation.
    std::array<std::uint32_t, kSlotCount + 1> counts{};
    NodeSet unavailable_owners;
    NodeSet urgent_owners;  // Unavailable in a group that has no write quorum.
    for (const GroupId group : get_group_ids(map_)) {
      const SlotSet available_slots = reachability_.select_reachable_slots(
          map_.get_group(group), get_available_slots(map_, group));
      const int available_count = available_slots.size();
      for (int slot = 0; available_count < kSlotCount && slot < kSlotCount; ++slot) {
        if (available_slots.contains(slot)) continue;
        const NodeId owner = map_.get_group(group).slots[slot].owner;
        unavailable_owners.insert(owner);
        if (available_count < kWriteQuorum) urgent_owners.insert(owner);
      }
      full_group_count_ += !full_nodes_.empty() && is_group_full(group);
      ++status_.group_count_by_available_pieces[available_count -
                                                count_lagging_slots(group, available_slots)];
      const bool is_switching =
          std::ranges::any_of(map_.get_group(group).slots, [&](const SlotAssignment& slot) {
            return slot.previous_holder != kNoNode && !slot.is_rebuild &&
                   map_.get_node(slot.owner).is_up;
          });
      ++counts[is_switching && available_count == kSlotCount - 1 ? kSlotCount : available_count];
    }
    if (map_.header.placement_state != PlacementState::kActive) {
      check_inactive_placement();
      return;
    }
    const auto check_minimum = [&](int minimum, HealthCode code, std::optional<Transition> action) {
      const std::uint32_t count = std::reduce(counts.begin(), counts.begin() + minimum);
      if (count > 0) checks_.add_check(code, std::to_string(count), std::move(action));
      return count > 0;
    };
    // Fewer than kReadQuorum pieces are no source for a rebuild.
    if (!check_minimum(kReadQuorum, HealthCode::kReadsAtRisk, std::nullopt)) {
      check_minimum(kWriteQuorum, HealthCode::kWritesAtRisk, find_urgent_action(urgent_owners));
    }
    if (full_group_count_ > 0) {
      checks_.add_check(HealthCode::kGroupsFull, std::to_string(full_group_count_));
    }
    check_minimum(kSlotCount, HealthCode::kGroupsDegraded,
                  find_next_transition(context_, unavailable_owners));
  }

  std::optional<Transition> find_urgent_action(const NodeSet& nodes) const {
    std::optional<Transition> action = find_next_transition(context_, nodes);
    for (const NodeId id : nodes) {
      const auto deadline = context_.timers.get_deadlines(context_.state, id).urgent_rebuild;
      if (!deadline) continue;
      if (*deadline <= context_.get_time()) return std::nullopt;
      if (const WallTime time = context_.get_wall_time(*deadline); !action || time < action->time) {
        action = {map_.get_node(id).name + ": its slots in these groups are rebuilt", time};
      }
    }
    return action;
  }

  void check_inactive_placement() {
    if (map_.header.placement_state == PlacementState::kNone) {
      checks_.add_check(HealthCode::kPlacementMissing, "");
      return;
    }
    const NodeSet nodes = select_nodes([&](NodeId id, const NodeInfo& node) {
      return context_.role_index.get_roles(id).slot_count > 0 &&
             (!node.has_reported || !node.incomplete_groups.empty());
    });
    checks_.add_check(HealthCode::kPlacementInitializing,
                      format_names(get_node_names(map_, nodes)));
  }

  void check_nodes() {
    const auto is_out = [](NodeId, const NodeInfo& node) {
      return node.membership == NodeMembership::kOut;
    };
    NodeSet down_nodes = select_nodes([&](NodeId id, const NodeInfo& node) {
      return !node.is_up && !node.lease && !is_out(id, node) && !context_.awaits_admission(id);
    });
    add_node_check(context_, HealthCode::kNodeDown, down_nodes, checks_);
    std::erase_if(down_nodes,
                  [&](NodeId id) { return !context_.timers.is_rack_down(map_.get_node(id).rack); });
    std::set<std::string> racks;
    for (const NodeId id : down_nodes) racks.insert(map_.get_node(id).rack);
    checks_.add_list_check(HealthCode::kRackDown, {racks.begin(), racks.end()},
                           find_next_transition(context_, down_nodes));
    const NodeSet overrun_nodes = select_nodes([&](NodeId id, const NodeInfo& node) {
      return node.lease && make_lease_statuses(context_, {id}).front().is_overrun;
    });
    add_node_check(context_, HealthCode::kLeaseOverrun, overrun_nodes, checks_);
    add_untimed_check(HealthCode::kNodeOut, is_out);
    const NodeSet out_holders = select_nodes([&](NodeId id, const NodeInfo& node) {
      return is_out(id, node) && context_.role_index.get_roles(id).holds_slots();
    });
    if (out_holders.empty()) checks_.clear_next_action(HealthCode::kNodeOut);
    add_untimed_check(HealthCode::kNodeNearlyFull, [&](NodeId id, const NodeInfo& node) {
      return !is_out(id, node) && detector_.get_live_bytes(id) >
                                      kNearlyFullRatio * detector_.get_space(id).capacity_bytes;
    });
    add_untimed_check(HealthCode::kDrainStalled, [&](NodeId id, const NodeInfo& node) {
      return node.membership == NodeMembership::kDraining &&
             map_.header.rebalance_state == RebalanceState::kIdle &&
             context_.role_index.get_roles(id).slot_count > 0;
    });
  }

  const LeaderContext& context_;
  const ClusterMap& map_;
  const FailureDetector& detector_;
  const Reachability reachability_ = detector_.get_reachability();
  const NodeSet full_nodes_ = select_nodes([this](NodeId id, const NodeInfo&) {
    const HeartbeatRequest* heartbeat = detector_.find_heartbeat(id);
    return heartbeat != nullptr && heartbeat->is_disk_full;
  });
  std::uint32_t full_group_count_ = 0;
  ClusterStatus status_;
  HealthChecks checks_;
};

}  // namespace

ClusterStatus make_cluster_status(const LeaderContext& context, HistoryVerifier& verifier,
                                  const FailureDetector& detector,
                                  const MoveScheduler& move_scheduler,
                                  const RebuildScheduler& rebuild_scheduler,
                                  const GatewayRegistry& gateways) {
  std::optional<ClusterMap> corrected_map;
  if (!verifier.is_history_accepted()) {
    corrected_map = context.map;
    for (const NodeId id : get_node_ids(context.map)) {
      corrected_map->get_node(id).is_up = detector.is_node_up(id);
    }
  }
  return StatusBuilder(context, corrected_map ? *corrected_map : context.map, detector)
      .build_status(verifier, move_scheduler.get_status(), rebuild_scheduler, gateways);
}

}  // namespace dodeca
