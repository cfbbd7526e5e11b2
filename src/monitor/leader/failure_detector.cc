#include "monitor/leader/failure_detector.h"

#include "common/log.h"
#include "map/id_ranges.h"
#include "monitor/leader/slow_members.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {
namespace {

// Each map wakes every process, so the progress of unfinished catch-ups is committed this rarely.
constexpr Duration kProgressInterval = 1s;
constexpr Duration kRecentHeartbeatAge = 2 * kHeartbeatInterval + 250ms;
// A disk at its limit alternates between full and not full. Each change would cost an epoch, and
// could admit a lease.
constexpr Duration kFullDiskHoldTime = 10s;
// A connection that a partition has broken is replaced within the timeouts of a ping and of a
// connect, and the next check of the peers follows within a second.
constexpr Duration kReconnectionTimeout = 10s;

}  // namespace

bool FailureDetector::is_grace_period_over() const {
  return context_.get_time() >= grace_start_time_ + context_.get_settings().heartbeat_timeout;
}

bool FailureDetector::record_heartbeat(HeartbeatRequest heartbeat) {
  const NodeId id = heartbeat.node;
  if (!check_process(context_.map, {id, heartbeat.boot_id})) return false;
  const HeartbeatRequest* previous = find_heartbeat(id);
  if (previous != nullptr && previous->sequence_number >= heartbeat.sequence_number) return false;
  const bool has_progress =
      previous == nullptr ||
      previous->completed_barrier_epoch != heartbeat.completed_barrier_epoch ||
      previous->copied_shards != heartbeat.copied_shards ||
      previous->verified_shards != heartbeat.verified_shards;
  const auto [entry, is_first] = observations_.try_emplace(id);
  Observation& observation = entry->second;
  const bool has_resumed = is_first ? heartbeat.sequence_number > 1 && !is_new_leader()
                                    : context_.get_time() - observation.time >=
                                          context_.get_settings().heartbeat_timeout;
  if (has_resumed) observation.reconnection_deadline = context_.get_time() + kReconnectionTimeout;
  if (previous == nullptr) observation.first_time = context_.get_time();
  if (previous == nullptr || context_.get_time() - observation.time >= kNodeSilenceTimeout) {
    observation.resumption_time = context_.get_time();
  }
  observation.heartbeat = std::move(heartbeat);
  observation.time = context_.get_time();
  if (observation.heartbeat.is_disk_full) {
    observation.full_disk_deadline = observation.time + kFullDiskHoldTime;
  }
  return has_progress || is_alive(id) != context_.map.get_node(id).is_up || make_group_report(id);
}

const FailureDetector::Observation* FailureDetector::find_observation(NodeId node) const {
  const auto entry = observations_.find(node);
  if (entry == observations_.end() || !contains_node(context_.map, node) ||
      entry->second.heartbeat.boot_id != context_.map.get_node(node).boot_id) {
    return nullptr;
  }
  return &entry->second;
}

const HeartbeatRequest* FailureDetector::find_heartbeat(NodeId node) const {
  const Observation* observation = find_observation(node);
  return observation == nullptr ? nullptr : &observation->heartbeat;
}

const HeartbeatRequest* FailureDetector::find_recent_heartbeat(NodeId node) const {
  const Observation* observation = find_observation(node);
  const bool is_recent = observation != nullptr && observation->heartbeat.is_serving &&
                         context_.map.get_node(node).is_up &&
                         context_.get_time() - observation->time <= kRecentHeartbeatAge;
  return is_recent ? &observation->heartbeat : nullptr;
}

bool FailureDetector::is_node_up(NodeId node) const {
  return context_.awaits_acceptance() ? find_recent_heartbeat(node) != nullptr
                                      : context_.map.get_node(node).is_up;
}

NodeSet FailureDetector::find_unconfirmed_nodes(TimePoint min_probe_time,
                                                TimePoint min_heartbeat_time) const {
  const auto is_confirmed = [&](const NodeInfo& node, const Observation& observation) {
    const HeartbeatRequest& heartbeat = observation.heartbeat;
    // The map must know of a full disk.
    return heartbeat.is_serving && observation.time >= min_heartbeat_time &&
           heartbeat.write_probe_age.value_or(0s) <= observation.time - min_probe_time &&
           (node.is_disk_full || !heartbeat.is_disk_full);
  };
  NodeSet nodes;
  for (const NodeId id : get_node_ids(context_.map)) {
    const NodeInfo& node = context_.map.get_node(id);
    const Observation* observation = find_observation(id);
    if (node.is_up && (observation == nullptr || !is_confirmed(node, *observation)))
      nodes.insert(id);
  }
  nodes.merge(find_nodes_with_saturated_links());
  return nodes;
}

// Such a node cannot fetch the writes that it misses, and a barrier would make writers wait for it.
NodeSet FailureDetector::find_nodes_with_saturated_links() const {
  NodeSet nodes;
  for (const auto& [id, time] : slow_report_times_) {
    if (is_slow(id)) nodes.insert(id);
  }
  const SymptomMap symptoms = nodes.empty() ? SymptomMap() : find_slow_nodes(context_);
  std::erase_if(
      nodes, [&](NodeId id) { return !has_slow_link(symptoms, context_.map.get_node(id).name); });
  return nodes;
}

NodeUsage FailureDetector::get_usage(NodeId node) const {
  NodeUsage usage = context_.state.get_record(node).usage;
  if (const HeartbeatRequest* heartbeat = find_heartbeat(node)) {
    usage.used_bytes = heartbeat->used_bytes;
    usage.piece_bytes = heartbeat->piece_bytes;
    add_traffic_increase(usage.traffic, TrafficCounters(usage.traffic), heartbeat->traffic);
  }
  return usage;
}

NodeSpace FailureDetector::get_space(NodeId node) const {
  const HeartbeatRequest* heartbeat = find_heartbeat(node);
  if (heartbeat != nullptr && heartbeat->space) return *heartbeat->space;
  const std::uint64_t capacity_bytes = context_.map.get_node(node).capacity_bytes;
  return {.capacity_bytes = capacity_bytes, .writable_capacity_bytes = capacity_bytes};
}

std::uint64_t FailureDetector::get_live_bytes(NodeId node) const {
  const std::uint64_t used_bytes = get_usage(node).used_bytes;
  return used_bytes - std::min(used_bytes, get_space(node).reclaimable_bytes);
}

std::uint64_t FailureDetector::estimate_bytes_per_slot(bool (*is_included)(const NodeInfo&)) const {
  std::uint64_t piece_bytes = 0;
  std::uint64_t slot_count = 0;
  for (const NodeId id : get_node_ids(context_.map)) {
    if (!is_included(context_.map.get_node(id))) continue;
    piece_bytes += get_usage(id).piece_bytes;
    slot_count += context_.role_index.get_roles(id).slot_count;
  }
  return piece_bytes / std::max<std::uint64_t>(slot_count, 1);
}

TrafficCounters FailureDetector::get_uncommitted_traffic() const {
  TrafficCounters traffic;
  for (const NodeId id : get_node_ids(context_.map)) {
    add_traffic_increase(traffic, context_.state.get_record(id).usage.traffic,
                         get_usage(id).traffic);
  }
  return traffic;
}

bool FailureDetector::is_new_leader() const {
  return context_.get_time() < context_.election_time + kRecentHeartbeatAge;
}

void FailureDetector::record_slow_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (contains_node(context_.map, node)) slow_report_times_[node] = context_.get_time();
  }
}

bool FailureDetector::is_slow(NodeId node) const {
  const auto report = slow_report_times_.find(node);
  return report != slow_report_times_.end() &&
         context_.get_time() < report->second + kClientLoadWindow;
}

// A gateway cannot tell a cut link from a node that has failed, or that has just returned.
bool FailureDetector::has_run_steadily(NodeId node) const {
  const Observation* observation = find_observation(node);
  const TimePoint now = context_.get_time();
  return observation != nullptr && observation->heartbeat.is_serving &&
         now < observation->time + kNodeSilenceTimeout - kHeartbeatInterval &&
         now >= observation->resumption_time + ReachabilityTracker::kMinSilence &&
         now >= observation->reconnection_deadline;
}

ReportReachabilityRequest::Response FailureDetector::record_gateway_report(
    const ReportReachabilityRequest& report) {
  return gateways_.record_report(context_.map, report,
                                 std::bind_front(&FailureDetector::has_run_steadily, this),
                                 context_.get_time());
}

void FailureDetector::update_isolation() {
  IsolationDetector::Reports reports;
  for (const auto& [node, observation] : observations_) {
    if (context_.get_time() - observation.time <= kRecentHeartbeatAge &&
        observation.heartbeat.is_serving && find_observation(node) != nullptr) {
      reports[node] = {&observation.heartbeat.unreachable_nodes,
                       context_.get_time() < observation.reconnection_deadline};
    }
  }
  isolation_.update_isolation(context_.map, reports, context_.get_time(), is_new_leader());
}

// Each registration marks a node up, so one that restarts at once would never be down or rebuilt.
bool FailureDetector::is_restarting_repeatedly(NodeId node) const {
  if (!context_.timers.is_in_crash_loop(node)) return false;
  const Observation* observation = find_observation(node);
  return observation == nullptr ||
         observation->time - observation->first_time < context_.get_settings().heartbeat_timeout;
}

bool FailureDetector::is_alive(NodeId node) const {
  if (is_isolated(node) || is_restarting_repeatedly(node)) return false;
  const TimePoint min_time = context_.get_time() - context_.get_settings().heartbeat_timeout;
  const Observation* observation = find_observation(node);
  if (observation != nullptr && !observation->heartbeat.is_serving) return false;
  const TimePoint liveness_time = context_.timers.get_liveness_time(node);
  const bool has_heartbeat = observation != nullptr && observation->time > min_time;
  // The previous leader may have found the node isolated, which its peers have yet to repeat.
  if (!context_.map.get_node(node).is_up) return has_heartbeat && !is_new_leader();
  // When all nodes start at once, their registrations can outlast the grace period.
  const bool is_starting = observation == nullptr && context_.starting_nodes.contains(node) &&
                           context_.get_time() < context_.election_time + kReconnectionTimeout;
  return has_heartbeat || is_starting || std::max(liveness_time, grace_start_time_) > min_time;
}

const char* FailureDetector::get_down_reason(NodeId node) const {
  const HeartbeatRequest* heartbeat = find_heartbeat(node);
  if (is_isolated(node)) return "its peers cannot reach it";
  if (is_restarting_repeatedly(node)) return "it keeps restarting before it has caught up";
  if (heartbeat == nullptr || heartbeat->is_serving) return "no heartbeat within heartbeat_timeout";
  if (!heartbeat->disk_failure.empty()) return "its disk has failed";
  return heartbeat->is_disk_stalled ? "its disk is stalled" : "its process was stopped";
}

std::optional<command::ReportGroups> FailureDetector::make_group_report(NodeId id) const {
  const NodeInfo& node = context_.map.get_node(id);
  const HeartbeatRequest* heartbeat = find_heartbeat(id);
  if (heartbeat == nullptr || !node.is_up || heartbeat->map_epoch < node.catch_up_epoch) {
    return std::nullopt;
  }
  std::vector<GroupId> groups = select_owned_groups(context_.map, id, heartbeat->incomplete_groups);
  const Epoch lease_end_epoch = context_.state.get_record(id).lease_end_epoch;
  const bool ends_lease_grace = lease_end_epoch != 0 && heartbeat->map_epoch >= lease_end_epoch;
  const Observation& observation = *find_observation(id);
  const bool is_disk_full = observation.time < observation.full_disk_deadline;
  if (is_disk_full == node.is_disk_full && !ends_lease_grace) {
    if (node.has_reported && groups == node.incomplete_groups) return std::nullopt;
    const bool is_partial_progress =
        !groups.empty() &&
        (!node.has_reported || std::ranges::includes(node.incomplete_groups, groups));
    if (is_partial_progress && context_.get_time() < next_progress_time_) return std::nullopt;
  }
  return command::ReportGroups{
      {id, node.boot_id}, heartbeat->map_epoch, std::move(groups), is_disk_full};
}

void FailureDetector::append_liveness_commands(std::vector<Command>& commands) {
  bool has_partial_report = false;
  for (const NodeId id : get_node_ids(context_.map)) {
    const NodeInfo& node = context_.map.get_node(id);
    if (is_alive(id) != node.is_up) {
      log_info("marking node={} {}", node.name, node.is_up ? "down" : "up");
      commands.emplace_back(command::SetLiveness{
          {id, node.boot_id}, !node.is_up, node.is_up ? get_down_reason(id) : ""});
    } else if (auto report = make_group_report(id)) {
      has_partial_report |= !report->incomplete_groups.empty();
      commands.emplace_back(std::move(*report));
    }
  }
  if (has_partial_report && context_.get_time() >= next_progress_time_) {
    next_progress_time_ = context_.get_time() + kProgressInterval;
  }
}

std::vector<Command> FailureDetector::make_usage_commands(bool includes_sizes) const {
  std::vector<Command> commands;
  for (const NodeId id : get_node_ids(context_.map)) {
    const NodeUsage& committed = context_.state.get_record(id).usage;
    const NodeUsage usage = get_usage(id);
    if (includes_sizes ? usage != committed : usage.traffic != committed.traffic) {
      commands.emplace_back(command::ReportUsage{{id, context_.map.get_node(id).boot_id}, usage});
    }
  }
  return commands;
}

}  // namespace dodeca
