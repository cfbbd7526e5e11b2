#include "monitor/leader/history_verifier.h"

#include "common/log.h"
#include "common/name_list.h"
#include "map/id_ranges.h"
#include "monitor/directory_marker.h"
#include "monitor/recovery/recovered_state.h"
#include "protocol/bucket_protocol.h"

namespace dodeca {
namespace {

// A recovery seals kReadQuorum owners of every group, so it reaches one of any this many.
constexpr int kConfirmationQuorum = kSlotCount - kReadQuorum + 1;
// Tolerates two disks per group that are rolled back afterwards.
constexpr int kTargetDurableCount = kConfirmationQuorum + 2;
constexpr Duration kSurveyInterval = 1s;
constexpr Duration kCheckInterval = 25ms;
constexpr Duration kConfirmationTimeout = 2s;
// After this time without enough syncs in one group, the heartbeats ask all nodes for one.
constexpr Duration kGroupSyncTimeout = 500ms;

// `nodes` names those that have the other history, if any are known.
Failure make_lost_state_error(std::string_view cause, std::string_view nodes = "") {
  const std::string node_remedy = fmt::format(
      ". Only if they already run on their original disks, other monitors were followed by {}: "
      "stop each such node, delete its map.journal and start it",
      nodes);
  return make_error(ErrorCode::kNotLeader,
                    "the monitors lack the cluster's history ({}): stop them, and start them on "
                    "their own disks; if those are lost, run: dodeca monitor recover{}",
                    cause, nodes.empty() ? "" : node_remedy);
}

Failure make_unconfirmed_change_error(Epoch epoch) {
  return make_error(ErrorCode::kUnavailable,
                    "the monitors have the change, but fewer than {} owners of each placement "
                    "group have stored epoch={}, so a recovery could undo it; start the nodes or "
                    "free their disks, "
                    "and repeat the command",
                    kConfirmationQuorum, epoch);
}

}  // namespace

void HistoryVerifier::clear_observations() {
  observations_.clear();
  conflicts_.clear();
  context_.admission_request_times.clear();
  context_.starting_nodes.clear();
  confirmation_expiry_time_ = missing_placement_expiry_time_ = TimePoint::min();
}

void HistoryVerifier::record_heartbeat(const HeartbeatRequest& heartbeat) {
  // A node that has yet to learn of a conflict may still send one.
  if (conflicts_.contains(heartbeat.node)) return;
  context_.starting_nodes.erase(heartbeat.node);
  if (context_.map.get_node(heartbeat.node).is_up) {
    context_.admission_request_times.erase(heartbeat.node);
  } else if (context_.awaits_acceptance() && heartbeat.is_serving) {
    context_.admission_request_times[heartbeat.node] = context_.get_time();
  }
  observations_[heartbeat.node] = {context_.get_time() + kConfirmationLifetime,
                                   heartbeat.durable_map_epoch.value_or(0), heartbeat.map_epoch};
}

Task<> HistoryVerifier::run_surveys() {
  TimePoint survey_time;
  bool had_conflict = false;
  while (true) {
    co_await context_.changed.wait_until(context_.runtime, survey_time);
    // Only the reports of all owners end this state. A replay of the log proves nothing.
    if (context_.map.header.placement_state == PlacementState::kInitializing) {
      const RaftStatus status = context_.raft.get_status();
      context_.is_history_accepted |= status.is_recovered && status.is_log_applied;
    }
    if (!context_.check_leadership()) {
      if (context_.awaits_acceptance() && surveys_.empty())
        surveys_.spawn(fetch_leader_acceptance());
      survey_time = context_.get_time() + kSurveyInterval;
      continue;
    }
    const bool is_new_leader = survey_time - kSurveyInterval < context_.election_time;
    if (context_.get_time() < survey_time && !is_new_leader) continue;
    survey_time = context_.get_time() + kSurveyInterval;
    has_conflicting_group_ =
        !conflicts_.empty() &&
        count_owners_per_group(context_.map, list_conflicting_nodes()).maximum >=
            kConfirmationQuorum;
    const Status status = check_history();
    if (!std::exchange(had_conflict, !status) && !status) log_error("{}", status.error().message);
    if (context_.map.header.placement_id == kNoPlacement) continue;
    for (const NodeId node : get_node_ids(context_.map)) {
      if (observations_[node].expiry_time <= survey_time) surveys_.spawn(survey_node(node));
    }
  }
}

Task<> HistoryVerifier::fetch_leader_acceptance() {
  const RaftStatus status = context_.raft.get_status();
  if (!status.leader || !status.is_recovered) co_return;
  const std::vector<MonitorInfo>& monitors = context_.map.header.monitors;
  const auto leader = std::ranges::find(monitors, *status.leader, &MonitorInfo::id);
  if (leader == monitors.end()) co_return;
  const Result<ProbeResponse> response =
      co_await client_.call(leader->address, ProbeRequest{}, kSurveyInterval);
  // The monitor of a recovery can have the address of a replaced leader.
  if (response && response->monitor == status.leader && response->is_history_accepted) {
    context_.is_history_accepted = true;
  }
}

Task<> HistoryVerifier::survey_node(NodeId node, Epoch required_durable_epoch) {
  const Result<SurveyResponse> response = co_await client_.call(
      context_.map.get_node(node).address,
      SurveyNodeRequest{.required_durable_epoch = required_durable_epoch}, kSurveyInterval);
  if (!response) co_return;
  const MapIdentity node_map{response->placement_id, response->epoch, response->segment_id};
  // A node has later maps than a leader that has been deposed.
  if (!check_ancestor(context_.map, node_map)) {
    if (!co_await context_.raft.confirm_leadership()) co_return;
  }
  const Status status = check_ancestor(context_.map, node_map);
  const bool has_same_placement = node_map.placement_id == context_.map.header.placement_id;
  if (status || node_map.placement_id == kNoPlacement) {
    conflicts_.erase(node);
    if (has_same_placement && response->seal_epoch <= context_.map.epoch) {
      observations_[node].expiry_time = context_.get_time() + kConfirmationLifetime;
      observations_[node].map_epoch = response->epoch;
      // A recovery counts a node only with its registered disk.
      if (required_durable_epoch > 0 && response->disk_id == context_.map.get_node(node).disk_id) {
        observations_[node].durable_epoch = response->durable_epoch;
        durable_epoch_advanced_.notify_all();
      }
    }
    co_return;
  }
  observations_.erase(node);
  context_.admission_request_times.erase(node);
  conflicts_[node] = fmt::format("{} by node={}", status.error().message, response->name);
  if (has_same_placement &&
      node_map.epoch / kEpochsPerRecovery > context_.map.epoch / kEpochsPerRecovery) {
    recovered_epoch_ = node_map.epoch;
  }
}

Status HistoryVerifier::check_caller(const MapIdentity& caller_map) {
  if (caller_map.placement_id != kNoPlacement && context_.check_leadership()) {
    missing_placement_expiry_time_ = context_.get_time() + kMaxPersistenceTime;
  }
  DODECA_RETURN_IF_ERROR(check_history());
  const Status status = check_ancestor(context_.map, caller_map);
  return status ? status : make_lost_state_error(status.error().message, "the nodes that log this");
}

Status HistoryVerifier::check_history() const {
  if (recovered_epoch_) {
    return make_error(ErrorCode::kNotLeader,
                      "a recovery has replaced these monitors, and the nodes have epoch={}: stop "
                      "them for good, and list the new ones in added_monitors of cluster.toml",
                      *recovered_epoch_);
  }
  if (context_.map.header.placement_id == kNoPlacement &&
      context_.get_time() < missing_placement_expiry_time_) {
    return make_lost_state_error("a node or gateway has a placement, and they have none");
  }
  // Single nodes can have followed another history, which must not stop the cluster.
  if (conflicts_.empty() ||
      (conflicts_.size() < list_following_nodes().size() && !has_conflicting_group_))
    return {};
  return make_lost_state_error(
      conflicts_.begin()->second,
      format_names(get_node_names(context_.map, list_conflicting_nodes())));
}

NodeSet HistoryVerifier::list_conflicting_nodes() const {
  NodeSet nodes;
  for (const auto& [node, cause] : conflicts_) nodes.insert(node);
  return nodes;
}

NodeSet HistoryVerifier::select_nodes(
    const std::function<bool(const Observation&)>& is_included) const {
  NodeSet nodes;
  for (const auto& [node, observation] : observations_) {
    if (is_included(observation)) nodes.insert(node);
  }
  return nodes;
}

NodeSet HistoryVerifier::list_following_nodes() const {
  const TimePoint now = context_.get_time();
  return select_nodes([now](const Observation& entry) { return now < entry.expiry_time; });
}

OwnerCountRange HistoryVerifier::count_consenting_owners(NodeSet nodes) const {
  for (const NodeId node : get_node_ids(context_.map)) {
    if (context_.map.get_node(node).is_declared_lost) nodes.insert(node);
  }
  return nodes.empty() ? OwnerCountRange{0, 0} : count_owners_per_group(context_.map, nodes);
}

bool HistoryVerifier::is_history_accepted() {
  // Every starting node polls this, and the count reads every group.
  if (context_.awaits_acceptance() && context_.get_time() >= next_acceptance_check_time_) {
    next_acceptance_check_time_ = context_.get_time() + kCheckInterval;
    NodeSet nodes = list_following_nodes();
    for (const auto& [node, time] : context_.admission_request_times) nodes.insert(node);
    const OwnerCountRange counts = count_consenting_owners(std::move(nodes));
    // A copy needs the witnesses of a recovery, among which every acknowledged change is known.
    context_.is_history_accepted =
        check_history() &&
        (has_copied_directory_ ? counts.minimum >= kWriteQuorum : counts.maximum >= kReadQuorum);
  }
  return !context_.awaits_acceptance();
}

bool HistoryVerifier::has_command_confirmation() {
  return is_confirmed() ||
         (is_history_accepted() &&
          count_consenting_owners(list_following_nodes()).maximum >= kConfirmationQuorum);
}

int HistoryVerifier::get_required_owner_count() const {
  return context_.awaits_acceptance() ? kReadQuorum : kConfirmationQuorum;
}

bool HistoryVerifier::is_confirmed() {
  if (context_.map.header.placement_state != PlacementState::kActive) return true;
  if (context_.get_time() < confirmation_expiry_time_) return true;
  const NodeSet nodes = list_following_nodes();
  if (std::ssize(nodes) < kConfirmationQuorum || !is_history_accepted() ||
      count_owners_per_group(context_.map, nodes).maximum < kConfirmationQuorum) {
    return false;
  }
  confirmation_expiry_time_ = TimePoint::max();
  for (const NodeId node : nodes) {
    confirmation_expiry_time_ =
        std::min(confirmation_expiry_time_, observations_.at(node).expiry_time);
  }
  return true;
}

Task<Status> HistoryVerifier::wait_for_nodes(std::function<bool()> is_ready) {
  const TimePoint deadline = context_.get_time() + kConfirmationTimeout;
  while (true) {
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    DODECA_CO_RETURN_IF_ERROR(check_history());
    if (is_ready()) co_return {};
    if (context_.get_time() >= deadline) break;
    co_await context_.runtime.sleep_for(kCheckInterval);
  }
  if (awaits_acceptance_of_copy()) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "the leader runs on a copy of its directory, and fewer than {} owners of "
        "some placement group confirm that the copy is current; start the nodes, or start the "
        "monitors on their original directories; if the monitors have not run since they were "
        "copied, stop each, delete its file {} and start it",
        kWriteQuorum, kDirectoryMarkerName);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the monitors reach fewer than {} owners of each placement group, so a "
                       "recovery may have replaced them, or their disks may be outdated; start the "
                       "nodes, or check the network; if nodes are lost for good, and the monitors "
                       "were neither restored nor replaced, run: dodeca node declare-lost NAME "
                       "--trust-monitors",
                       get_required_owner_count());
}

Task<Status> HistoryVerifier::wait_for_acceptance() {
  return wait_for_nodes([this] { return is_history_accepted(); });
}

Task<Status> HistoryVerifier::wait_for_confirmation() {
  return wait_for_nodes([this] { return is_confirmed(); });
}

Task<Status> HistoryVerifier::wait_for_command_confirmation() {
  return wait_for_nodes([this] { return has_command_confirmation(); });
}

// The node counts by its request, since a survey misses one with a new address or an empty disk.
Task<Status> HistoryVerifier::wait_for_admission(const std::string& name) {
  const std::optional<NodeId> node = find_node_by_name(context_.map, name);
  if (node && !conflicts_.contains(*node)) {
    context_.starting_nodes.insert(*node);
    if (context_.awaits_acceptance()) context_.admission_request_times[*node] = context_.get_time();
  }
  return wait_for_acceptance();
}

Status HistoryVerifier::check_map_delivery(Epoch epoch) const {
  const NodeSet nodes =
      select_nodes([epoch](const Observation& entry) { return entry.map_epoch >= epoch; });
  if (count_consenting_owners(nodes).maximum >= kConfirmationQuorum) return {};
  return make_unconfirmed_change_error(epoch);
}

OwnerCountRange HistoryVerifier::count_durable_owners(Epoch epoch) const {
  return count_owners_per_group(context_.map, select_nodes([epoch](const Observation& entry) {
                                  return entry.durable_epoch >= epoch;
                                }));
}

Task<Status> HistoryVerifier::persist_map_on_one_group(Duration timeout) {
  if (context_.map.header.placement_state != PlacementState::kActive) co_return {};
  const Epoch epoch = context_.map.epoch;
  const TimePoint start_time = context_.get_time();
  const std::array<SlotAssignment, kSlotCount> slots = context_.map.groups.front().slots;
  const auto is_durable = [&](const SlotAssignment& slot) {
    const auto entry = observations_.find(slot.owner);
    return entry != observations_.end() && entry->second.durable_epoch >= epoch;
  };
  TaskScope surveys;
  for (const SlotAssignment& slot : slots) {
    if (!is_durable(slot)) surveys.spawn(survey_node(slot.owner, epoch));
  }
  while (std::ranges::count_if(slots, is_durable) < kConfirmationQuorum) {
    co_await durable_epoch_advanced_.wait_until(context_.runtime,
                                                context_.get_time() + kCheckInterval);
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    DODECA_CO_RETURN_IF_ERROR(check_history());
    const Duration duration = context_.get_time() - start_time;
    if (!surveys.empty() && duration < kGroupSyncTimeout) continue;
    required_durable_epoch_ = std::max(required_durable_epoch_, epoch);
    if (count_durable_owners(epoch).maximum >= kConfirmationQuorum) break;
    if (duration >= timeout || !is_confirmed()) co_return make_unconfirmed_change_error(epoch);
  }
  co_return {};
}

Task<Status> HistoryVerifier::persist_map_on_nodes() {
  if (context_.map.header.placement_state != PlacementState::kActive) co_return {};
  const Epoch epoch = required_durable_epoch_ = context_.map.epoch;
  const TimePoint deadline = context_.get_time() + kMaxPersistenceTime;
  OwnerCountRange counts;
  do {
    co_await context_.runtime.sleep_for(kCheckInterval);
    DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
    DODECA_CO_RETURN_IF_ERROR(check_history());
    counts = count_durable_owners(epoch);
  } while (counts.minimum < kTargetDurableCount && context_.get_time() < deadline);
  if (counts.maximum >= kConfirmationQuorum) co_return {};
  co_return make_unconfirmed_change_error(epoch);
}

}  // namespace dodeca
