#include "monitor/leader/reachability_tracker.h"

#include <algorithm>

#include "map/id_ranges.h"
#include "monitor/leader/gateway_registry.h"

namespace dodeca {

ReportReachabilityRequest::Response ReachabilityTracker::record_report(
    const ClusterMap& map, const ReportReachabilityRequest& report, const NodePredicate& is_running,
    TimePoint now) {
  if (!gateways_.contains(report.process_id)) {
    std::erase_if(gateways_, [now](const auto& entry) { return !entry.second.is_running(now); });
    if (gateways_.size() >= GatewayRegistry::kMaxGatewayCount) return {};
  }
  Gateway& gateway = gateways_[report.process_id];
  gateway.name = report.gateway_name.substr(0, GatewayRegistry::kMaxFieldSize);
  gateway.report_time = now;
  gateway.unconfirmed_nodes.clear();
  for (const NodeId node : report.unconfirmed_nodes) {
    if (contains_node(map, node)) gateway.unconfirmed_nodes.insert(node);
  }
  gateway.unreachable_nodes.clear();
  gateway.misses_running_node = false;
  for (const auto& [node, silence] : report.silence_by_unreachable_node) {
    if (!contains_node(map, node) || !is_running(node)) continue;
    gateway.misses_running_node = true;
    if (silence >= kMinSilence) gateway.unreachable_nodes.insert(node);
  }
  gateway.blocked_groups = report.blocked_groups;
  gateway.can_read =
      map.groups.empty() || report.blocked_groups.unreadable_count < map.groups.size();
  update_exclusion(gateway, report.is_excluded, now);

  if (report.probe_id == gateway.requested_probe.id) {
    gateway.completed_probe = gateway.requested_probe;
  }
  if (gateway.completed_probe.start_time >= min_probe_time_ || !gateway.is_serving(now)) {
    return {.is_excluded = gateway.is_excluded};
  }
  // The id must differ from the reported one, which an earlier leader may have chosen.
  gateway.requested_probe = {std::max(report.probe_id, gateway.requested_probe.id) + 1, now};
  return {.probe_id = gateway.requested_probe.id};
}

bool ReachabilityTracker::is_outranked(const Gateway& gateway, TimePoint now) const {
  int gateway_count = 0;
  int better_count = 0;
  for (const auto& [id, other] : gateways_) {
    if (!other.is_running(now) || !other.can_read) continue;
    ++gateway_count;
    better_count += other.blocked_groups < gateway.blocked_groups;
  }
  return better_count > 0 && 2 * better_count >= gateway_count;
}

void ReachabilityTracker::update_exclusion(Gateway& gateway, bool was_excluded,
                                           TimePoint now) const {
  // The gateways that have outranked it may have yet to report to this leader.
  const bool keeps_exclusion =
      was_excluded && is_discovering(now) && gateway.blocked_groups != BlockedGroupCounts{};
  gateway.outranked_time = keeps_exclusion || is_outranked(gateway, now)
                               ? gateway.outranked_time.value_or(now)
                               : std::optional<TimePoint>();
  gateway.is_excluded =
      gateway.outranked_time && (was_excluded || now >= *gateway.outranked_time + kExclusionDelay);
}

bool ReachabilityTracker::awaits_probe(TimePoint min_time, TimePoint now) const {
  if (is_discovering(now)) return true;
  return now < std::max(min_time, discovery_end_time_) + kReportTimeout &&
         std::ranges::any_of(
             gateways_,
             [&](const auto& entry) {
               return entry.second.is_serving(now) &&
                      entry.second.completed_probe.start_time < min_time;
             });
}

Reachability ReachabilityTracker::get_known_reachability(TimePoint now) const {
  Reachability reachability;
  for (const auto& [id, gateway] : gateways_) {
    // An outranked gateway is about to be excluded.
    if (gateway.is_serving(now) && !gateway.outranked_time) {
      reachability.add_gateway(gateway.name, gateway.unreachable_nodes);
    }
  }
  return reachability;
}

Reachability ReachabilityTracker::get_pessimistic_reachability(TimePoint now) const {
  Reachability reachability;
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.is_serving(now)) reachability.add_gateway(gateway.name, gateway.unconfirmed_nodes);
  }
  return reachability;
}

std::vector<std::string> ReachabilityTracker::list_isolated_gateways(TimePoint now) const {
  std::vector<std::string> names;
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.is_running(now) && !gateway.is_serving(now) && gateway.misses_running_node) {
      names.push_back(gateway.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

bool ReachabilityTracker::has_serving_gateway(TimePoint now) const {
  return std::ranges::any_of(gateways_,
                             [now](const auto& entry) { return entry.second.is_serving(now); });
}

}  // namespace dodeca
