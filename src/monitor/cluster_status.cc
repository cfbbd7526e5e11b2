#include "monitor/cluster_status.h"

#include <algorithm>
#include <numeric>

#include "common/units.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "monitor/node_reports.h"
#include "monitor/node_status.h"

namespace dodeca {
namespace {

constexpr double kNearlyFullRatio = 0.85;

class StatusBuilder {
 public:
  StatusBuilder(const LeaderContext& context, const FailureDetector& detector)
      : context_(context), map_(context.map), detector_(detector) {}

  ClusterStatus build_status(RebalanceStatus rebalance, std::size_t blocked_slot_count) && {
    status_ = {.epoch = map_.epoch,
               .time = context_.runtime.get_wall_time(),
               .summary = "reads and writes are available",
               .placement_state = map_.header.placement_state,
               .rebalance = std::move(rebalance),
               .traffic = context_.state.traffic};
    add_traffic_increase(status_.traffic, {}, detector_.get_uncommitted_traffic());
    add_monitors();
    add_nodes();
    add_groups();
    check_nodes();
    for (const HealthCheck& check : check_node_reports(map_, detector_)) {
      add_check(check.code, check.severity, check.message, check.remedy);
    }
    if (blocked_slot_count > 0) {
      add_check(
          "REBUILD_BLOCKED", Health::kWarning,
          fmt::format("{} slots of lost nodes have no node to be rebuilt on", blocked_slot_count),
          "restart the nodes, replace their disks or add nodes to their racks; for a rack "
          "that is lost for good, declare its nodes lost and allow rack sharing");
    }
    return std::move(status_);
  }

 private:
  void add_check(std::string code, Health severity, std::string message, std::string remedy) {
    status_.health = std::max(status_.health, severity);
    status_.health_checks.push_back(
        {std::move(code), severity, std::move(message), std::move(remedy)});
  }

  // Adds a warning that lists `names`, if there are any.
  void add_list_check(std::string code, std::string_view description,
                      const std::vector<std::string>& names, std::string remedy) {
    if (names.empty()) return;
    add_check(std::move(code), Health::kWarning,
              fmt::format("{}: {}", description, format_names(names)), std::move(remedy));
  }

  template <class Predicate>
  std::vector<std::string> select_node_names(Predicate predicate) const {
    NodeSet nodes;
    for (const NodeId id : get_node_ids(map_)) {
      if (contains_node(map_, id) && predicate(id, map_.get_node(id))) nodes.insert(id);
    }
    return get_node_names(map_, nodes);
  }

  void add_monitors() {
    const std::optional<MonitorId> leader = context_.raft.get_status().leader;
    const std::set<MonitorId> down_monitors = context_.get_down_monitors();
    std::vector<std::string> down_names;
    for (const MonitorInfo& monitor : map_.header.monitors) {
      const bool is_in_quorum = monitor.is_voter && !down_monitors.contains(monitor.id);
      status_.monitors.push_back({monitor.name, monitor.rack, monitor.address, monitor.id == leader,
                                  is_in_quorum, monitor.is_voter, monitor.id});
      if (!is_in_quorum) down_names.push_back(monitor.name);
    }
    add_list_check("MONITOR_DOWN", "monitors outside the quorum", down_names,
                   "restart them, or replace them with: dodeca monitor add, dodeca monitor remove");
  }

  void add_nodes() {
    for (const NodeId id : get_node_ids(map_)) {
      if (!contains_node(map_, id)) continue;
      const NodeStatus& node =
          status_.nodes.emplace_back(make_node_status(context_, detector_, id));
      if (node.is_in) {
        status_.raw_used_bytes += node.used_bytes;
        status_.raw_capacity_bytes += node.capacity_bytes;
      }
      status_.rebuilding_slot_count +=
          node.is_in ? context_.role_index.get_roles(id).rebuilding_slot_count : node.slot_count;
    }
    std::ranges::sort(status_.nodes, {}, &NodeStatus::name);
  }

  void add_groups() {
    status_.group_count = map_.groups.size();
    // For health, the brief switch of a rebalance is no degradation.
    std::array<std::uint32_t, kSlotCount + 1> counts{};
    for (const GroupId group : get_group_ids(map_)) {
      const int available_count = get_available_slots(map_, group).size();
      ++status_.group_count_by_available_pieces[available_count];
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
    const auto check_minimum = [&](int minimum, std::string code, Health severity) {
      const std::uint32_t count = std::reduce(counts.begin(), counts.begin() + minimum);
      if (count > 0) {
        add_check(
            std::move(code), severity,
            fmt::format("{} placement groups have fewer than {} available pieces", count, minimum),
            "restart the nodes that are down, release finished leases, and wait for catch-up");
      }
      return count > 0;
    };
    if (check_minimum(kReadQuorum, "READS_AT_RISK", Health::kCritical)) {
      status_.summary = "reads and writes of some objects may fail";
    } else if (check_minimum(kWriteQuorum, "WRITES_AT_RISK", Health::kCritical)) {
      status_.summary = "reads are available; writes of some objects may fail";
    }
    check_minimum(kSlotCount, "GROUPS_DEGRADED", Health::kWarning);
  }

  void check_inactive_placement() {
    status_.summary = "reads and writes are not available yet";
    if (map_.header.placement_state == PlacementState::kNone) {
      add_check("PLACEMENT_MISSING", Health::kCritical, "the cluster has no placement table",
                "start at least 12 nodes, then initialize the placement");
      return;
    }
    const auto names = select_node_names([&](NodeId id, const NodeInfo& node) {
      return context_.role_index.get_roles(id).slot_count > 0 &&
             (!node.has_reported || !node.incomplete_groups.empty());
    });
    add_check("PLACEMENT_INITIALIZING", Health::kCritical,
              "nodes that have not initialized their slots: " + format_names(names),
              "wait, and start the nodes that are down");
  }

  void check_nodes() {
    const auto is_out = [](NodeId, const NodeInfo& node) {
      return node.membership == NodeMembership::kOut;
    };
    const auto is_unexpectedly_down = [&](NodeId id, const NodeInfo& node) {
      return !node.is_up && !node.lease && !is_out(id, node);
    };
    add_list_check("NODE_DOWN", "nodes that are down", select_node_names(is_unexpectedly_down),
                   "restart them, or rebuild them now with: dodeca node declare-lost NAME");
    std::set<std::string> racks;
    for (const NodeStatus& node : status_.nodes) {
      if (node.state == NodeState::kDown && context_.timers.is_rack_down(node.rack)) {
        racks.insert(node.rack);
      }
    }
    add_list_check("RACK_DOWN", "racks with more than half of their nodes down",
                   {racks.begin(), racks.end()},
                   fmt::format("restore their power or network; rebuilds wait for "
                               "rack_down_out_timeout={}",
                               format_duration(context_.get_settings().rack_down_out_timeout)));
    add_list_check("NODE_OUT", "nodes that are out", select_node_names(is_out),
                   "restart them, or after their rebuild run: dodeca node remove NAME");
    add_list_check("LEASE_OVERRUN", "nodes that are still down after their lease expired",
                   select_node_names([&](NodeId id, const NodeInfo& node) {
                     return node.lease && make_lease_statuses(context_, {id}).front().is_overrun;
                   }),
                   "restart them, or postpone their rebuild with: dodeca maintenance extend");
    add_list_check("NODE_NEARLY_FULL", "nodes that are over 85% full",
                   select_node_names([&](NodeId id, const NodeInfo& node) {
                     return !is_out(id, node) && detector_.get_usage(id).used_bytes >
                                                     kNearlyFullRatio * node.capacity_bytes;
                   }),
                   "delete objects, or add nodes and run: dodeca rebalance start");
    add_list_check("DRAIN_STALLED", "draining nodes that hold slots while no rebalance runs",
                   select_node_names([&](NodeId id, const NodeInfo& node) {
                     return node.membership == NodeMembership::kDraining &&
                            map_.header.rebalance_state == RebalanceState::kIdle &&
                            context_.role_index.get_roles(id).slot_count > 0;
                   }),
                   "dodeca rebalance start");
  }

  const LeaderContext& context_;
  const ClusterMap& map_;
  const FailureDetector& detector_;
  ClusterStatus status_;
};

}  // namespace

ClusterStatus make_cluster_status(const LeaderContext& context, const FailureDetector& detector,
                                  const MoveScheduler& move_scheduler,
                                  const RebuildScheduler& rebuild_scheduler) {
  return StatusBuilder(context, detector)
      .build_status(move_scheduler.get_status(), rebuild_scheduler.get_blocked_slot_count());
}

}  // namespace dodeca
