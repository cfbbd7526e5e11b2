#include "cluster/node_watcher.h"

#include "common/log.h"
#include "map/availability.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 250ms;
// The rotation pings a node once per kRotationInterval, or less often in a large cluster.
constexpr Duration kRotationInterval = 1s;
constexpr std::size_t kMaxRotationPingCount = 32;  // Per check.
// The pings of the rotation exceed an Ethernet frame, and all others a jumbo frame.
constexpr std::size_t kRotationPaddingSize = 1600;
constexpr std::size_t kFullPaddingSize = 9216;
constexpr Duration kLateReplyDelay = 500ms;
// On a congested link a ping is late too, but other bytes keep arriving.
constexpr Duration kMinConnectionSilence = 2s;
// A call that times out can end the connection to a paused node, and with it the clients' calls.
constexpr Duration kPingTimeout = 30s;
constexpr Duration kProbePollInterval = 20ms;
// Includes the first retransmission of a SYN.
constexpr Duration kConnectTimeout = 1250ms;
constexpr Duration kConnectRetryDelay = 250ms;
// Bounds the connections that repeated lease checks open.
constexpr Duration kMinConnectInterval = 10s;
constexpr Duration kReportTimeout = 1s;
// Outlasts an election. Without a leader, nothing shows that another gateway would do better.
constexpr Duration kExclusionDuration = 10s;

}  // namespace

NodeWatcher::NodeWatcher(ClusterConnection& connection, std::string gateway_name,
                         std::function<void(bool)> observe_isolation)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      gateway_name_(std::move(gateway_name)),
      observe_isolation_(std::move(observe_isolation)) {
  tasks_.spawn(run_checks());
  tasks_.spawn(send_reports());
}

Status NodeWatcher::check_readiness() const {
  const BlockedGroupCounts counts = count_blocked_groups(/*includes_untested_nodes=*/false);
  if (counts.unreadable_count == connection_.get_map()->groups.size()) {
    return make_error(ErrorCode::kUnavailable, "fewer than {} owners of each group are reachable",
                      kReadQuorum);
  }
  if (!is_excluded()) return {};
  return make_error(ErrorCode::kUnavailable, "other gateways reach more nodes");
}

Status NodeWatcher::check_write_quorum() const {
  const BlockedGroupCounts counts = count_blocked_groups(/*includes_untested_nodes=*/false);
  if (counts.unwritable_count < connection_.get_map()->groups.size()) return {};
  return make_error(ErrorCode::kUnavailable, "fewer than {} owners of each group can be written",
                    kWriteQuorum);
}

BlockedGroupCounts NodeWatcher::count_blocked_groups(bool includes_untested_nodes) const {
  const MapPointer map = connection_.get_map();
  std::vector<bool> is_reachable(std::max(map->nodes.size(), nodes_.size()),
                                 includes_untested_nodes);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    is_reachable[index] = !nodes_[index].is_unreachable &&
                          (includes_untested_nodes || nodes_[index].answered_ping_time);
  }
  BlockedGroupCounts counts;
  if (std::ranges::count(is_reachable, false) == 0) return counts;
  for (const GroupId group : get_group_ids(*map)) {
    SlotSet slots;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (is_reachable[to_integer(map->get_group(group).slots[slot].owner)]) slots.insert(slot);
    }
    if (slots.size() == kSlotCount) continue;
    counts.unreadable_count += slots.size() < kReadQuorum;
    counts.unwritable_count += (slots & get_counted_slots(*map, group)).size() < kWriteQuorum;
  }
  return counts;
}

std::vector<NodeId> NodeWatcher::update_nodes() {
  const MapPointer map = connection_.get_map();
  nodes_.resize(std::max(nodes_.size(), map->nodes.size()));
  std::vector<NodeId> ids;
  for (const NodeId id : get_node_ids(*map)) {
    NodeState& state = nodes_[to_integer(id)];
    const Address address = contains_node(*map, id) ? map->get_node(id).address : Address{};
    if (state.address != address) state = {.address = address};
    if (contains_node(*map, id)) ids.push_back(id);
  }
  return ids;
}

Task<> NodeWatcher::run_checks() {
  std::size_t rotation_index = 0;
  bool has_new_late_reply = false;
  TimePoint next_full_round_time;
  co_await connection_.get_map_history().wait_for_epoch(1, kNoDeadline);
  while (true) {
    const std::vector<NodeId> ids = update_nodes();
    for (const NodeId id : ids) has_new_late_reply |= check_node(id);
    update_isolation();
    // The rotation alone would take too long to show that this gateway is at fault.
    if (has_new_late_reply && runtime_.get_time() >= next_full_round_time) {
      has_new_late_reply = false;
      next_full_round_time = runtime_.get_time() + kRotationInterval;
      ping_all_nodes();
    }
    constexpr std::size_t kChecksPerRotation = kRotationInterval / kCheckInterval;
    const std::size_t ping_count =
        std::min((ids.size() + kChecksPerRotation - 1) / kChecksPerRotation, kMaxRotationPingCount);
    for (std::size_t index = 0; index < ping_count; ++index) {
      const NodeId id = ids[rotation_index++ % ids.size()];
      if (!nodes_[to_integer(id)].unanswered_ping_time) send_ping(id, kRotationPaddingSize);
    }
    co_await runtime_.sleep_for(kCheckInterval);
  }
}

bool NodeWatcher::check_node(NodeId node) {
  NodeState& state = nodes_[to_integer(node)];
  const RpcClient& client = connection_.get_rpc_client();
  const Duration connection_silence = client.get_unresponsive_duration(state.address);
  // The silence that all nodes share on a slow network must cause no further pings.
  const Duration allowance = client.get_delay_allowance();
  if (!state.unanswered_ping_time) {
    if (!state.answered_ping_time || connection_silence >= kCheckInterval + allowance)
      send_ping(node, kFullPaddingSize);
    return false;
  }
  if (state.pending_count == 0) send_ping(node, kFullPaddingSize);
  state.silence = std::min(runtime_.get_time() - *state.unanswered_ping_time,
                           state.silence + 2 * kCheckInterval);
  state.is_unreachable |=
      state.silence >= kNodeSilenceTimeout && connection_silence >= kMinConnectionSilence;
  return state.silence >= kLateReplyDelay + allowance && !std::exchange(state.is_late, true);
}

void NodeWatcher::update_isolation() {
  const std::size_t count = count_blocked_groups(/*includes_untested_nodes=*/true).unreadable_count;
  const bool is_isolated =
      is_excluded() || (count > 0 && count == connection_.get_map()->groups.size());
  if (std::exchange(is_isolated_, is_isolated) == is_isolated) return;
  if (is_isolated) {
    log_warning("not ready: {}", check_readiness().error().message);
  } else {
    log_info("enough nodes are reachable again");
  }
  if (observe_isolation_) observe_isolation_(is_isolated);
}

void NodeWatcher::ping_all_nodes() {
  for (const NodeId id : update_nodes()) {
    if (nodes_[to_integer(id)].silence < kLateReplyDelay) send_ping(id, kFullPaddingSize);
  }
}

void NodeWatcher::send_ping(NodeId node, std::size_t padding_size) {
  NodeState& state = nodes_[to_integer(node)];
  ++state.pending_count;
  state.last_ping_time = runtime_.get_time();
  if (!state.unanswered_ping_time) state.unanswered_ping_time = state.last_ping_time;
  const int max_check_count = static_cast<int>(nodes_.size() / kMaxRotationPingCount + 1);
  const GatewayPingRequest request{std::string(padding_size, '\0'), process_id_, gateway_name_,
                                   std::max(kRotationInterval, max_check_count * kCheckInterval)};
  connection_.get_rpc_client()
      .prepare_call(state.address, request, kPingTimeout)
      .set_callback([this, node, address = state.address, send_time = state.last_ping_time](
                        const Result<GatewayPingRequest::Response>& reply) {
        if (nodes_[to_integer(node)].address == address)
          record_ping_result(node, send_time, reply.has_value());
      });
}

void NodeWatcher::record_ping_result(NodeId node, TimePoint send_time, bool has_reply) {
  NodeState& state = nodes_[to_integer(node)];
  state.pending_count = std::max(state.pending_count - 1, 0);
  if (!has_reply) return;
  connection_.get_rpc_client().record_round_trip(runtime_.get_time() - send_time);
  state.answered_ping_time = send_time;
  state.unanswered_ping_time =
      send_time < state.last_ping_time ? std::optional(state.last_ping_time) : std::nullopt;
  state.silence = {};
  state.is_late = false;
  state.is_unreachable = false;
}

Task<> NodeWatcher::probe_nodes(std::uint64_t probe_id) {
  probe_id_ = probe_id;
  probe_start_time_ = runtime_.get_time();
  ping_all_nodes();
  for (const NodeId id : update_nodes()) {
    NodeState& state = nodes_[to_integer(id)];
    if (probe_start_time_ >= state.next_connect_time &&
        !std::exchange(state.awaits_connection, true))
      tasks_.spawn(probe_connections(id));
  }
  const auto is_awaited = [this](NodeId id) {
    const NodeState& state = nodes_[to_integer(id)];
    return (state.awaits_reply_since(probe_start_time_) && state.silence < kLateReplyDelay) ||
           (state.awaits_connection && !state.is_late && state.connect_failure_duration == 0s &&
            runtime_.get_time() < probe_start_time_ + kLateReplyDelay);
  };
  do {
    co_await runtime_.sleep_for(kProbePollInterval);
  } while (std::ranges::any_of(update_nodes(), is_awaited));
}

Task<> NodeWatcher::probe_connections(NodeId node) {
  const auto get_state = [this, node]() -> NodeState& { return nodes_[to_integer(node)]; };
  const Address address = get_state().address;
  while (!get_state().is_unreachable) {
    const TimePoint start_time = runtime_.get_time();
    const Status status =
        co_await connection_.get_rpc_client().probe_new_connection(address, kConnectTimeout);
    if (!status) co_await runtime_.sleep_for(kConnectRetryDelay);
    if (get_state().address != address) co_return;
    if (status) {
      get_state().next_connect_time = start_time + kMinConnectInterval;
      break;
    }
    get_state().connect_failure_duration +=
        std::min(runtime_.get_time() - start_time, kConnectTimeout + kConnectRetryDelay);
  }
  get_state().awaits_connection = false;
  get_state().connect_failure_duration = {};
}

ReportReachabilityRequest NodeWatcher::make_report() {
  ReportReachabilityRequest report{.process_id = process_id_,
                                   .gateway_name = gateway_name_,
                                   .probe_id = probe_id_,
                                   .is_excluded = is_excluded()};
  for (const NodeId id : update_nodes()) {
    const NodeState& state = nodes_[to_integer(id)];
    if (state.awaits_reply_since(probe_start_time_) || state.silence >= kNodeSilenceTimeout ||
        state.awaits_connection) {
      report.unconfirmed_nodes.push_back(id);
    }
    // A node that only refuses new connections blocks leases, but does not affect the readiness.
    if (state.is_unreachable || state.refuses_connections()) {
      report.silence_by_unreachable_node[id] =
          std::max(state.silence, state.connect_failure_duration);
    }
  }
  report.blocked_groups = count_blocked_groups(/*includes_untested_nodes=*/true);
  return report;
}

Task<> NodeWatcher::send_reports() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    if (connection_.get_map()->header.feature_version >= kFeatureVersion4) {
      const Result<ReportReachabilityRequest::Response> response = co_await connection_.call_leader(
          ReportReachabilityRequest{}, start_time + kReportTimeout,
          [this](ReportReachabilityRequest& request) { request = make_report(); });
      if (response) {
        exclusion_deadline_ =
            response->is_excluded ? start_time + kExclusionDuration : TimePoint::min();
      }
      if (response && response->probe_id != 0) {
        co_await probe_nodes(response->probe_id);
        continue;
      }
    }
    co_await runtime_.sleep_until(start_time + kReachabilityReportInterval);
  }
}

}  // namespace dodeca
