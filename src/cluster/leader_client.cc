#include "cluster/leader_client.h"

#include "cluster/backoff.h"
#include "common/monitor_quorum.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 1s;
// How often a pending call checks whether its leader has been replaced.
constexpr Duration kLeaderCheckInterval = 300ms;
constexpr Duration kMaxAttemptTimeout = 24h;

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

Task<Status> LeaderClient::call_leader(Sender sender, TimePoint deadline) {
  Backoff backoff(1ms, kLeaderCheckInterval);
  std::optional<Address> unavailable_leader;
  while (true) {
    const Result<Address> leader = co_await find_leader(deadline);
    DODECA_CO_RETURN_IF_ERROR(leader);
    const Status status = co_await run_attempt(sender, *leader, deadline);
    if (has_error_code(status, ErrorCode::kNotLeader) ||
        has_error_code(status, ErrorCode::kConnectionLost)) {
      unavailable_leader.reset();
    } else if (!has_error_code(status, ErrorCode::kUnavailable) ||
               std::exchange(unavailable_leader, *leader) == *leader) {
      co_return status;
    }
    if (leader_ == *leader) {
      leader_.reset();
      monitors_[*leader].reported_leader = Failure(status.error());
      co_await runtime_.sleep_until(std::min(deadline, runtime_.get_time() + backoff.take_delay()));
    }
  }
}

Task<Result<Address>> LeaderClient::find_leader(TimePoint deadline) {
  Backoff backoff(25ms, kLeaderCheckInterval);
  TimePoint probe_time;
  while (runtime_.get_time() < deadline) {
    // Monitors that a recovery has replaced can still have a leader of their own.
    if (leader_ && std::ranges::count(subscription_.get_monitor_addresses(), *leader_) == 0)
      leader_.reset();
    if (leader_) co_return *leader_;
    if (runtime_.get_time() >= probe_time) {
      probe_monitors();
      probe_time = runtime_.get_time() + backoff.take_delay();
    }
    co_await changed_.wait_until(runtime_, std::min(deadline, probe_time));
    DODECA_CO_RETURN_IF_ERROR(check_credentials());
  }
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

// Returns kNotLeader if the attempt was abandoned.
Task<Status> LeaderClient::run_attempt(const Sender& sender, Address leader, TimePoint deadline) {
  const auto result = std::make_shared<std::optional<Status>>();
  const TimePoint start_time = runtime_.get_time();
  sender(leader, std::min(deadline - start_time, kMaxAttemptTimeout),
         [this, result](Status status) {
           *result = std::move(status);
           changed_.notify_all();
         });
  TimePoint probe_time = start_time + kLeaderCheckInterval;
  while (!*result && runtime_.get_time() < deadline) {
    if (leader_ && leader_ != leader) {
      co_return make_error(ErrorCode::kNotLeader, "leader={} was replaced", format_address(leader));
    }
    if (runtime_.get_time() >= probe_time) {
      probe_monitors();
      probe_time = runtime_.get_time() + kLeaderCheckInterval;
    }
    co_await changed_.wait_until(runtime_, std::min(deadline, probe_time));
  }
  const bool is_timeout = !*result || has_error_code(**result, ErrorCode::kTimeout);
  if (!is_timeout || (*result && runtime_.get_time() < deadline)) co_return **result;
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

void LeaderClient::probe_monitors() {
  const std::vector<Address> addresses = subscription_.get_monitor_addresses();
  std::erase_if(monitors_, [&](const auto& entry) {
    return std::ranges::find(addresses, entry.first) == addresses.end();
  });
  for (const Address address : addresses) {
    if (std::exchange(monitors_[address].is_probe_pending, true)) continue;
    rpc_client_.call(address, ProbeRequest{}, kProbeTimeout)
        .set_callback([this, address](Result<ProbeResponse> reply) {
          monitors_[address] = {.reported_leader = reply.map(&ProbeResponse::leader),
                                .is_recovered = reply && reply->is_recovered};
          if (reply) update_leader();
          changed_.notify_all();
        });
  }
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
