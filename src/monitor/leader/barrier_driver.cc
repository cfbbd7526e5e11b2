#include "monitor/leader/barrier_driver.h"

#include <algorithm>

#include "map/availability.h"
#include "map/barrier_owners.h"
#include "map/id_ranges.h"
#include "map/machines.h"
#include "monitor/leader/monitor_reservation.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

using command::BarrierOutcome;

// The barrier itself can uncover a short backlog, which is no reason to start it again.
constexpr Duration kBacklogTimeout = 1s;
// After this time, the grant no longer waits for the barrier owners that it can do without.
constexpr Duration kLateOwnerTimeout = 2s;

// Evaluates the pending leases as a new request, to which alone `min_piece_count` applies.
MaintenanceDecision evaluate_pending_leases(const ClusterMap& map,
                                            const GrantConditions& conditions,
                                            const Reachability& reachability) {
  NodeSet nodes = conditions.leased_nodes;
  nodes.merge(get_pending_nodes(map));
  return evaluate_as_new_request(map, nodes, conditions.min_piece_count, conditions.reserved_hosts,
                                 reachability);
}

bool is_blocked_by_unreachable_nodes(const ClusterMap& map, const GrantConditions& conditions,
                                     const Reachability& reachability) {
  if (!reachability.has_unreachable_nodes()) return false;
  const MaintenanceDecision decision = evaluate_pending_leases(map, conditions, reachability);
  return decision.outcome == AdmissionOutcome::kUnsafe && !decision.unreachable_nodes.empty();
}

// An owner that has completed its pass has a piece of every earlier stripe, and each later write is
// saved on kWriteQuorum barrier owners. So a late owner need not complete the barrier if enough
// others have. It may hold one of those later pieces, and must therefore still be running.
bool has_enough_complete_owners(const LeaderContext& context, const FailureDetector& detector,
                                const GrantConditions& conditions) {
  const ClusterMap& map = context.map;
  const NodeSet late_owners = find_incomplete_barrier_owners(map, detector);
  if (late_owners.empty()) return true;
  if (context.get_time() < context.timers.get_barrier_time() + kLateOwnerTimeout ||
      !std::ranges::all_of(
          late_owners, [&](NodeId id) { return detector.find_recent_heartbeat(id) != nullptr; })) {
    return false;
  }
  const MaintenanceDecision decision =
      evaluate_pending_leases(map, conditions, detector.get_reachability());
  return std::ranges::all_of(get_group_ids(map), [&](GroupId group) {
    const SlotSet barrier_slots = get_barrier_slots(map, group);
    SlotSet complete_slots = barrier_slots;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (late_owners.contains(map.get_slot({group, slot}).owner)) complete_slots.erase(slot);
    }
    return complete_slots == barrier_slots ||
           (complete_slots & decision.slots_by_group[to_integer(group)]).size() >=
               conditions.min_piece_count;
  });
}

// The probe has preceded the barrier, and the gateways' later reports must not contradict it.
bool do_gateways_confirm(const LeaderContext& context, const ReachabilityTracker& gateways,
                         const GrantConditions& conditions) {
  const TimePoint now = context.get_time();
  return !gateways.is_discovering(now) &&
         !is_blocked_by_unreachable_nodes(context.map, conditions,
                                          gateways.get_pessimistic_reachability(now));
}

std::optional<BarrierOutcome> decide_after_failure(const LeaderContext& context,
                                                   const GrantConditions& conditions,
                                                   const NodeSet& failed_owners) {
  const ClusterMap& map = context.map;
  const bool has_lost_owner = std::ranges::any_of(failed_owners, [&](NodeId id) {
    return !map.get_node(id).is_up || map.get_node(id).start_epoch >= map.barrier->epoch;
  });
  if (!has_lost_owner && context.get_time() < context.timers.get_barrier_time() + kBacklogTimeout) {
    return std::nullopt;
  }
  if (evaluate_pending_leases(map, conditions, {}).outcome == AdmissionOutcome::kSafe)
    return BarrierOutcome::kRetry;
  // Only barrier owners count toward writes, so a barrier that has lost one must not be kept.
  if (has_lost_owner) return BarrierOutcome::kWithdraw;
  return std::nullopt;
}

std::optional<BarrierOutcome> decide_outcome(const LeaderContext& context,
                                             const FailureDetector& detector,
                                             const GrantConditions& conditions) {
  const ClusterMap& map = context.map;
  const NodeSet pending_nodes = get_pending_nodes(map);
  DODECA_CHECK(!pending_nodes.empty());
  if (is_blocked_by_unreachable_nodes(map, conditions, detector.get_reachability())) {
    return BarrierOutcome::kWithdraw;
  }
  const NodeSet failed_owners = find_failed_barrier_owners(map);
  if (failed_owners.empty() && has_enough_complete_owners(context, detector, conditions) &&
      evaluate_monitor_maintenance(
          map,
          add_reserved_monitor(context.get_down_monitors(conditions.min_reply_round),
                               conditions.reserved_monitor),
          get_leased_scope(map, pending_nodes))
          .is_safe &&
      do_gateways_confirm(context, detector.get_gateways(), conditions) &&
      conditions.confirm_caller()) {
    // A barrier owner may have run out of space since the request.
    return evaluate_pending_leases(map, conditions, {}).outcome == AdmissionOutcome::kUnsafe
               ? BarrierOutcome::kWithdraw
               : BarrierOutcome::kGrant;
  }
  const TimePoint request_time = context.timers.get_lease_time(*pending_nodes.begin());
  if (context.get_time() >= request_time + context.get_settings().barrier_timeout) {
    return BarrierOutcome::kWithdraw;
  }
  return failed_owners.empty() ? std::nullopt
                               : decide_after_failure(context, conditions, failed_owners);
}

}  // namespace

NodeSet find_incomplete_barrier_owners(const ClusterMap& map, const FailureDetector& detector) {
  const std::vector<bool> is_barrier_owner = find_barrier_owners(map);
  NodeSet nodes;
  for (const NodeId id : get_node_ids(map)) {
    const HeartbeatRequest* heartbeat = detector.find_recent_heartbeat(id);
    if (is_barrier_owner[to_integer(id)] &&
        (heartbeat == nullptr || heartbeat->completed_barrier_epoch != map.barrier->epoch)) {
      nodes.insert(id);
    }
  }
  return nodes;
}

std::optional<command::FinishBarrier> decide_barrier(const LeaderContext& context,
                                                     const FailureDetector& detector,
                                                     const GrantConditions& conditions) {
  if (!context.map.barrier) return std::nullopt;
  const std::optional<BarrierOutcome> outcome = decide_outcome(context, detector, conditions);
  if (!outcome) return std::nullopt;
  return command::FinishBarrier{context.map.barrier->epoch, *outcome};
}

}  // namespace dodeca
