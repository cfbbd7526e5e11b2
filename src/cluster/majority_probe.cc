#include "cluster/majority_probe.h"

#include <boost/container/small_vector.hpp>
#include <ranges>

#include "common/monitor_quorum.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kHedgeDelay = 1ms;
constexpr int kMaxPendingCount = 2;

}  // namespace

Task<Status> MajorityProbe::wait_for_majority(TimePoint deadline,
                                              std::optional<KeyHash> announcement) {
  if (history_.get_map()->epoch == 0) co_await history_.wait_for_epoch(1, deadline);
  const TimePoint start_time = runtime_.get_time();
  const std::uint64_t sequence_number = ++last_sequence_number_;
  Announcement entry{{}, sequence_number, announcement.value_or(0)};
  if (announcement) announcements_.push_back(entry);
  DODECA_CO_RETURN_IF_ERROR(co_await wait_for_quorum(sequence_number, deadline));
  confirmed_time_ = std::max(confirmed_time_.value_or(start_time), start_time);
  co_return Status{};
}

void MajorityProbe::submit_query(AttemptQuery& query) {
  query.unlink();
  query.sequence_number = last_sequence_number_ + 1;
  queries_.push_back(query);
  if (!query.attempt.is_retry()) return;
  retry_sequence_number_ = query.sequence_number;
  broadcast_deadline_ = runtime_.get_time() + kProbeTimeout;
}

Task<Status> MajorityProbe::wait_for_quorum(std::uint64_t sequence_number, TimePoint deadline) {
  if (confirmed_sequence_number_ >= sequence_number) co_return Status{};
  last_sequence_number_ = std::max(last_sequence_number_, sequence_number);
  last_deadline_ = std::max(last_deadline_, deadline);
  co_await wait_for_ready_tasks();
  send_probes();
  while (confirmed_sequence_number_ < sequence_number && runtime_.get_time() < deadline) {
    co_await confirmed_.wait_until(runtime_, deadline);
  }
  if (confirmed_sequence_number_ < sequence_number) {
    co_return make_error(ErrorCode::kNoMajority,
                         "no quorum of monitor_count={} answered the majority probe",
                         subscription_.get_monitor_addresses().size());
  }
  co_return Status{};
}

// A monitor loses its records in a restart, so the voters outside the quorum get them too.
void MajorityProbe::broadcast_retries() {
  if (last_sequence_number_ < retry_sequence_number_ ||
      runtime_.get_time() >= broadcast_deadline_) {
    return;
  }
  const MapPointer map = history_.get_map();
  for (const MonitorInfo& monitor : map->header.monitors) {
    if (!monitor.is_voter) continue;
    VoterState& voter = voters_[monitor.id];
    if (voter.sent_sequence_number < retry_sequence_number_) try_send_probe(monitor, voter);
  }
}

void MajorityProbe::send_probes() {
  broadcast_retries();
  const std::uint64_t sequence_number = last_sequence_number_;
  if (confirmed_sequence_number_ == sequence_number || runtime_.get_time() >= last_deadline_) {
    hedge_timer_.cancel();
    return;
  }
  const MapPointer map = history_.get_map();
  boost::container::small_vector<const MonitorInfo*, 8> monitors;
  for (const MonitorInfo& monitor : map->header.monitors) {
    if (monitor.is_voter) monitors.push_back(&monitor);
  }
  // Prefers the voters of the last quorum. The random term spreads the processes over the monitors.
  std::ranges::sort(monitors, std::greater(), [this](const MonitorInfo* monitor) {
    const VoterState& voter = voters_[monitor->id];
    return std::tuple(voter.sent_sequence_number == last_sequence_number_,
                      voter.quorum_sequence_number, mix_bits(random_ + to_integer(monitor->id)));
  });
  const bool is_hedged = confirmed_sequence_number_ < hedged_sequence_number_;
  int asked_count = 0;
  int recovered_count = 0;
  for (const MonitorInfo* monitor : monitors) {
    if (!is_hedged && is_monitor_quorum(monitors.size(), recovered_count, asked_count)) break;
    VoterState& voter = voters_[monitor->id];
    if (voter.sent_sequence_number != sequence_number && !try_send_probe(*monitor, voter)) continue;
    ++asked_count;
    recovered_count += voter.is_recovered;
  }
  if (is_hedged || hedge_timer_.is_pending()) return;
  runtime_.start_timer(hedge_timer_, runtime_.get_time() + kHedgeDelay, [this, sequence_number] {
    hedged_sequence_number_ = sequence_number;
    send_probes();
  });
}

bool MajorityProbe::try_send_probe(const MonitorInfo& monitor, VoterState& voter) {
  // A voter that the quorum has overtaken must answer before it gets another probe.
  const int max_pending_count =
      voter.sent_sequence_number > confirmed_sequence_number_ ? kMaxPendingCount : 1;
  if (voter.pending_count >= max_pending_count || voter.retry_timer.is_pending()) return false;
  voter.sent_sequence_number = last_sequence_number_;
  ++voter.pending_count;
  rpc_client_.prepare_call(monitor.address, make_request(voter), kProbeTimeout)
      .set_callback([this, id = monitor.id, address = monitor.address,
                     send_time = runtime_.get_time(),
                     sequence_number = last_sequence_number_](const Result<ProbeResponse>& reply) {
        handle_reply(id, sequence_number, send_time, reply);
        send_probes();
        if (reply) {
          subscription_.request_epoch(reply->epoch, runtime_.get_time() + kProbeTimeout, address);
        }
      });
  return true;
}

// Repeats the announcements of a pending probe, because that probe may fail and this one succeed.
ProbeRequest MajorityProbe::make_request(const VoterState& voter) const {
  ProbeRequest request;
  for (const Announcement& announcement : announcements_) {
    if (announcement.sequence_number > voter.answered_sequence_number) {
      request.announcements.push_back(announcement.key_hash);
    }
  }
  for (const AttemptQuery& query : queries_ | std::views::reverse) {
    if (query.sequence_number <= voter.answered_sequence_number) break;
    request.attempts.emplace_back(query.attempt).age = runtime_.get_time() - query.arrival_time;
  }
  return request;
}

void MajorityProbe::handle_reply(MonitorId id, std::uint64_t sequence_number, TimePoint send_time,
                                 const Result<ProbeResponse>& reply) {
  VoterState& voter = voters_[id];
  --voter.pending_count;
  const PlacementId placement_id = history_.get_map()->header.placement_id;
  // Monitors that have all started on empty disks are another group under the same ids.
  if (!reply || reply->monitor != id ||
      (reply->is_recovered && placement_id != kNoPlacement &&
       reply->placement_id != placement_id)) {
    voter.sent_sequence_number = 0;
    runtime_.start_timer(voter.retry_timer, runtime_.get_time() + kRetryDelay,
                         [this] { send_probes(); });
    return;
  }
  if (reply->wall_time) clock_.compare_time(id, *reply->wall_time, send_time);
  for (const RequestAttempt& record : reply->later_attempts) {
    for (AttemptQuery& query : queries_) query.add_record(record, send_time);
  }
  voter.answered_sequence_number = std::max(voter.answered_sequence_number, sequence_number);
  if (sequence_number > confirmed_sequence_number_) voter.quorum_sequence_number = sequence_number;
  voter.is_recovered = reply->is_recovered;
  voter.feed_end = reply->feed_end;
  highest_epoch_ = std::max(highest_epoch_, reply->epoch);
  for (const auto& [other_id, other] : voters_) {
    const std::uint64_t candidate = other.answered_sequence_number;
    if (candidate <= confirmed_sequence_number_ || !has_quorum(candidate)) continue;
    confirmed_sequence_number_ = candidate;
    confirmed_.notify_all();
  }
}

std::vector<FeedCursor> MajorityProbe::list_feed_cursors() const {
  std::vector<FeedCursor> cursors;
  cursors.reserve(voters_.size());
  for (const auto& [id, voter] : voters_) {
    if (voter.feed_end.process_id != 0) cursors.push_back(voter.feed_end);
  }
  return cursors;
}

bool MajorityProbe::has_quorum(std::uint64_t sequence_number) {
  int member_count = 0;
  int recovered_count = 0;
  int reply_count = 0;
  for (const MonitorInfo& monitor : history_.get_map()->header.monitors) {
    if (!monitor.is_voter) continue;
    ++member_count;
    const VoterState& voter = voters_[monitor.id];
    if (voter.answered_sequence_number < sequence_number) continue;
    ++reply_count;
    recovered_count += voter.is_recovered;
  }
  return reply_count > 0 && is_monitor_quorum(member_count, recovered_count, reply_count);
}

}  // namespace dodeca
