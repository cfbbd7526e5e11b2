#include "cluster/leader_client.h"

#include "cluster/backoff.h"
#include "cluster/leader_call.h"
#include "common/monitor_quorum.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 1s;
// How often a pending call checks whether its leader has been replaced.
constexpr Duration kLeaderCheckInterval = 300ms;
constexpr Duration kMaxAttemptTimeout = 24h;
// A follower names a dead leader for at most the longest election timeout.
constexpr Duration kForwardingDelay = 1250ms;

// Returns the empty string if the replies are a quorum.
std::string describe_missing_quorum(int monitor_count, int recovered_count, int reply_count) {
  if (is_monitor_quorum(monitor_count, recovered_count, reply_count)) return "";
  const int majority = monitor_count / 2 + 1;
  const int restart_quorum = std::min(majority + 1, monitor_count);
  if (reply_count > recovered_count && restart_quorum > majority) {
    return fmt::format(
        "; {} must run, one more than a majority, because {} restarted without a leader and may "
        "have an outdated disk",
        restart_quorum, reply_count - recovered_count);
  }
  return fmt::format("; {} must run, or {} if the absent ones have to be restarted", majority,
                     restart_quorum);
}

}  // namespace

Task<Result<Buffer>> LeaderClient::call_leader(MethodId method,
                                               std::function<BufferChain()> serialize_request,
                                               TimePoint deadline) {
  Backoff backoff(1ms, kLeaderCheckInterval);
  std::optional<Address> unavailable_leader;
  while (true) {
    const Result<Route> route = co_await wait_for_route(deadline);
    DODECA_CO_RETURN_IF_ERROR(route);
    Result<Buffer> reply = co_await run_attempt(*route, method, serialize_request(), deadline);
    if (has_error_code(reply, ErrorCode::kNotLeader) ||
        has_error_code(reply, ErrorCode::kConnectionLost)) {
      unavailable_leader.reset();
    } else if (!has_error_code(reply, ErrorCode::kUnavailable) ||
               std::exchange(unavailable_leader, route->leader) == route->leader) {
      co_return reply;
    }
    if (leader_ == route->leader || route->forwarder) {
      if (!route->forwarder) leader_.reset();
      monitors_[route->forwarder.value_or(route->leader)].reported_leader = Failure(reply.error());
      co_await runtime_.sleep_until(std::min(deadline, runtime_.get_time() + backoff.take_delay()));
    }
  }
}

Task<Result<LeaderClient::Route>> LeaderClient::wait_for_route(TimePoint deadline) {
  Backoff backoff(25ms, kLeaderCheckInterval);
  TimePoint probe_time;
  while (runtime_.get_time() < deadline) {
    // Monitors that a recovery has replaced can still have a leader of their own.
    if (leader_ && std::ranges::count(subscription_.get_monitor_addresses(), *leader_) == 0)
      leader_.reset();
    if (const std::optional<Route> route = find_route()) {
      if (route->forwarder && runtime_.get_time() >= last_probe_time_ + get_check_interval()) {
        probe_monitors();
      }
      co_return *route;
    }
    if (runtime_.get_time() >= probe_time) {
      probe_monitors();
      probe_time = runtime_.get_time() + backoff.take_delay() + rpc_client_.get_delay_allowance();
    }
    co_await changed_.wait_until(runtime_, std::min(deadline, probe_time));
    DODECA_CO_RETURN_IF_ERROR(check_credentials());
  }
  DODECA_CO_RETURN_IF_ERROR(check_history_conflict());
  const int monitor_count = static_cast<int>(subscription_.get_monitor_addresses().size());
  int reply_count = 0;
  int recovered_count = 0;
  for (const auto& [address, state] : monitors_) {
    reply_count += state.reported_leader.has_value();
    recovered_count += state.is_recovered;
  }
  co_return make_error(ErrorCode::kNoMajority,
                       "found no leader among monitor_count={}, of which reply_count={} answered{}",
                       monitor_count, reply_count,
                       describe_missing_quorum(monitor_count, recovered_count, reply_count));
}

std::optional<LeaderClient::Route> LeaderClient::find_route() const {
  if (leader_ && claims_leadership(*leader_)) return Route{*leader_};
  for (const auto& [address, state] : monitors_) {
    if (!state.reported_leader || !*state.reported_leader) continue;
    const auto leader = monitors_.find(**state.reported_leader);
    if (leader != monitors_.end() && leader->second.failure_time &&
        state.probe_time >= *leader->second.failure_time + kForwardingDelay) {
      return Route{leader->first, address};
    }
  }
  return leader_ ? std::optional(Route{*leader_}) : std::nullopt;
}

bool LeaderClient::is_outdated(const Route& route) const {
  const std::optional<Route> present = find_route();
  if (!present) return false;
  if (present->leader != route.leader) return true;
  if (!route.forwarder) return present->forwarder.has_value();
  const auto forwarder = monitors_.find(*route.forwarder);
  return forwarder == monitors_.end() || forwarder->second.failure_time;
}

void LeaderClient::send_request(const Route& route, MethodId method, BufferChain payload,
                                Duration timeout, ReplyCallback callback) {
  const MapIdentity map = get_map_identity(*history_.get_map());
  if (!route.forwarder) {
    start_leader_call(rpc_client_, route.leader, {.caller_map = map}, method, std::move(payload),
                      timeout, std::move(callback));
    return;
  }
  using Response = ForwardToLeaderRequest::Response;
  auto call = rpc_client_.prepare_call(
      *route.forwarder, ForwardToLeaderRequest{map, method, join_buffers(payload), timeout},
      timeout);
  call.reports_connection_loss = true;
  std::move(call).set_callback([callback = std::move(callback)](const Result<Response>& reply) {
    callback(reply.map(&Response::payload));
  });
}

// Returns kNotLeader if the attempt was abandoned.
Task<Result<Buffer>> LeaderClient::run_attempt(Route route, MethodId method, BufferChain payload,
                                               TimePoint deadline) {
  const Address leader = route.leader;
  const auto result = std::make_shared<std::optional<Result<Buffer>>>();
  const TimePoint start_time = runtime_.get_time();
  send_request(route, method, std::move(payload),
               std::min(deadline - start_time, kMaxAttemptTimeout),
               [this, result](Result<Buffer> reply) {
                 *result = std::move(reply);
                 changed_.notify_all();
               });
  TimePoint probe_time = start_time + get_check_interval();
  while (!*result && runtime_.get_time() < deadline) {
    if (is_outdated(route)) {
      co_return make_error(ErrorCode::kNotLeader, "leader={} was replaced", format_address(leader));
    }
    if (runtime_.get_time() >= probe_time) {
      probe_monitors();
      probe_time = runtime_.get_time() + get_check_interval();
    }
    co_await changed_.wait_until(runtime_, std::min(deadline, probe_time));
  }
  const bool is_timeout = !*result || has_error_code(**result, ErrorCode::kTimeout);
  if (!is_timeout || (*result && runtime_.get_time() < deadline)) co_return std::move(**result);
  if (!claims_leadership(leader)) {
    if (leader_ == leader) leader_.reset();
    co_return make_error(ErrorCode::kNoMajority, "leader={} is silent and has no known successor",
                         format_address(leader));
  }
  // A leader that has lost its quorum keeps its claim for an election timeout.
  if (!has_quorum(leader)) {
    co_return make_error(ErrorCode::kNoMajority, "leader={} has only supporter_count={}",
                         format_address(leader), count_supporters(leader));
  }
  co_return make_error(ErrorCode::kTimeout, "leader={} did not reply before the deadline",
                       format_address(leader));
}

// On a slow network every call is pending for long, and would cause a probe of each monitor.
Duration LeaderClient::get_check_interval() const {
  return kLeaderCheckInterval + rpc_client_.get_delay_allowance();
}

void LeaderClient::probe_monitors() {
  const std::vector<Address> addresses = subscription_.get_monitor_addresses();
  std::erase_if(monitors_, [&](const auto& entry) {
    return std::ranges::find(addresses, entry.first) == addresses.end();
  });
  last_probe_time_ = runtime_.get_time();
  const ProbeRequest request{.caller_map = get_map_identity(*history_.get_map())};
  for (const Address address : addresses) {
    if (std::exchange(monitors_[address].is_probe_pending, true)) continue;
    rpc_client_.call(address, request, kProbeTimeout)
        .set_callback(
            std::bind_front(&LeaderClient::record_probe, this, address, last_probe_time_));
  }
}

void LeaderClient::record_probe(Address address, TimePoint send_time,
                                const Result<ProbeResponse>& reply) {
  if (reply) rpc_client_.record_round_trip(runtime_.get_time() - send_time);
  MonitorState& state = monitors_[address];
  state = {
      .reported_leader = reply.map(&ProbeResponse::leader),
      .is_recovered = reply && reply->is_recovered,
      .probe_time = send_time,
      .failure_time = reply ? std::nullopt : std::optional(state.failure_time.value_or(send_time))};
  if (reply && !reply->history_conflict.empty()) {
    state.reported_leader = Failure(Error{ErrorCode::kFailedPrecondition, reply->history_conflict});
    if (leader_ == address) leader_.reset();
    subscription_.search_newer_map();
  }
  if (reply) update_leader();
  changed_.notify_all();
}

// A deposed leader that is cut off keeps its claim for a while, but has fewer supporters.
void LeaderClient::update_leader() {
  for (const auto& [address, state] : monitors_) {
    // The last report of a monitor that may be frozen is no reason to choose it.
    if (state.is_probe_pending || !claims_leadership(address)) continue;
    if (!leader_ || !claims_leadership(*leader_) ||
        count_supporters(address) > count_supporters(*leader_)) {
      leader_ = address;
    }
  }
}

bool LeaderClient::claims_leadership(Address monitor) const {
  const auto entry = monitors_.find(monitor);
  return entry != monitors_.end() && entry->second.supports(monitor);
}

int LeaderClient::count_supporters(Address leader) const {
  return std::ranges::count_if(monitors_,
                               [&](const auto& entry) { return entry.second.supports(leader); });
}

bool LeaderClient::has_quorum(Address leader) const {
  int member_count = 0;
  int recovered_count = 0;
  int supporter_count = 0;
  const std::vector<MonitorInfo>& members = history_.get_map()->header.monitors;
  for (const auto& [address, state] : monitors_) {
    const auto member = std::ranges::find(members, address, &MonitorInfo::address);
    if (member != members.end() && !member->is_voter) continue;
    ++member_count;
    supporter_count += state.supports(leader);
    recovered_count += state.supports(leader) && state.is_recovered;
  }
  return is_monitor_quorum(member_count, recovered_count, supporter_count);
}

Status LeaderClient::check_history_conflict() const {
  for (const auto& [address, state] : monitors_) {
    if (has_error_code(state.reported_leader, ErrorCode::kFailedPrecondition)) {
      return Failure(Error{ErrorCode::kUnavailable, state.reported_leader.error().message});
    }
  }
  return {};
}

// One refusal is not conclusive while another monitor accepts, or may accept, the credentials.
Status LeaderClient::check_credentials() const {
  Status status;
  for (const auto& [address, state] : monitors_) {
    if (has_error_code(state.reported_leader, ErrorCode::kPermissionDenied)) {
      status = Failure(state.reported_leader.error());
    } else if (state.reported_leader ||
               (state.is_probe_pending &&
                has_error_code(state.reported_leader, ErrorCode::kInternal))) {
      return {};
    }
  }
  return status;
}

}  // namespace dodeca
