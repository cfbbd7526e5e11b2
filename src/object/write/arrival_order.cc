#include "object/write/arrival_order.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "map/settings.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

// A version that was visible before the arrival is on 8 owners, and 10 had staged it by then. So at
// most 6 owners can report it, or a lower version, as later.
constexpr int kProofOwnerCount = 7;
// At most 2 owners stage a write after its commit.
constexpr int kSuspicionOwnerCount = 3;
// A write that is this old at its first query also gives way to the concurrent writes that are
// certainly later. A younger one is merely slow, and must not fail because its key is contended.
constexpr Duration kMinStalledAge = 1s;

// The responses to one query. Each count is one of owners.
struct HistorySummary {
  void add_response(const GetTagResponse& response, const RequestArrival& arrival) {
    highest_tag = std::max(highest_tag, response.highest_tag);
    const KeyHistory history = response.history.value_or(KeyHistory());
    informed_count += history.version_delay.has_value();
    later_count += history.version_delay > Duration();
    much_later_count += history.version_delay > kMaxPromptWriteAge;
    overwritten_count +=
        history.unconditional_version_delay > arrival.max_time - arrival.estimated_time;
    pending_count += history.pending_write_delay > kMaxPromptWriteAge;
  }

  std::optional<Tag> highest_tag;
  int informed_count = 0;
  int later_count = 0;
  int much_later_count = 0;
  int overwritten_count = 0;
  int pending_count = 0;
};

Task<Result<HistorySummary>> query_history(ClusterConnection& connection, const GroupRoute& route,
                                           const WriteRecord& record, RequestArrival arrival) {
  Runtime& runtime = connection.get_runtime();
  HistorySummary summary;
  const auto send = [&](HolderIndex slot) {
    const GetTagRequest request{
        route.make_header(slot), record.key,
        HistoryQuery{record.id, runtime.get_time() - arrival.estimated_time}};
    return connection.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                    kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex /*slot*/, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    summary.add_response(response, arrival);
    return ReplyOutcome::kAccepted;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
      connection, route,
      {.quorum_size = kWriteQuorum,
       .initial_slots = get_responsive_slots(connection, route, kUnreachableDuration),
       .retry_deadline = runtime.get_time() + kRetryTimeout},
      send, handle));
  co_return summary;
}

// For owners without a history. Dates come from other clocks, so they can only justify a refusal.
bool may_have_later_version(ClusterConnection& connection, const std::optional<Tag>& highest_tag,
                            TimePoint arrival_time) {
  Runtime& runtime = connection.get_runtime();
  const Duration age = runtime.get_time() - arrival_time;
  // A checkpoint may have collected a later tombstone.
  if (!highest_tag) return age > parse_settings(connection.get_map()->header).max_write_duration;
  // A tag revision keeps the date of its base, so only its id shows when it was written.
  const std::uint64_t time_ms =
      std::max(get_time_bound_ms(*highest_tag), highest_tag->get_record_id().timestamp_us / 1000);
  const WallTime max_date = runtime.get_wall_time() - age + kMaxPromptWriteAge;
  return std::cmp_greater(time_ms, max_date.time_since_epoch() / 1ms);
}

}  // namespace

bool ArrivalOrder::needs_query() const {
  const KeyKind kind = record_.key.kind;
  return requester_ != nullptr && (kind == KeyKind::kObject || kind == KeyKind::kPart) &&
         std::max(requester_->get_arrival().estimated_time, confirmation_time_) <
             connection_.get_runtime().get_time() - kMaxPromptWriteAge;
}

Task<Result<ArrivalOrder::Position>> ArrivalOrder::find_position() {
  count_rare_path("delayed write asks for the history of its key");
  Runtime& runtime = connection_.get_runtime();
  const RequestArrival arrival = requester_->get_arrival();
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  const auto query = [&](const GroupRoute& route) {
    return query_history(connection_, route, record_, arrival);
  };
  Backoff backoff(2ms, 200ms);
  for (bool is_first_query = true;; is_first_query = false) {
    const TimePoint start_time = runtime.get_time();
    const Result<HistorySummary> summary =
        co_await retry_while_fenced(connection_, record_.key, deadline, query);
    DODECA_CO_RETURN_IF_ERROR(summary);
    if (summary->overwritten_count >= kProofOwnerCount) co_return Position::kOverwritten;
    // A delayed query makes other writes look earlier, and a delayed response misses them.
    if (is_first_query && runtime.get_time() - start_time > kMaxPromptWriteAge) continue;
    const bool has_pending_write = summary->pending_count >= kSuspicionOwnerCount;
    if (has_pending_write && runtime.get_time() < deadline) {
      co_await runtime.sleep_for(backoff.take_delay());
      continue;
    }
    const bool is_stalled = confirmation_time_ == TimePoint::min() &&
                            start_time - arrival.estimated_time > kMinStalledAge;
    if (has_pending_write || summary->much_later_count >= kSuspicionOwnerCount ||
        (is_stalled && summary->later_count >= kProofOwnerCount) ||
        (summary->informed_count < kProofOwnerCount &&
         may_have_later_version(connection_, summary->highest_tag, arrival.estimated_time))) {
      co_return make_superseded_error();
    }
    confirmation_time_ = start_time;
    co_return Position::kLatest;
  }
}

Failure make_superseded_error() {
  count_rare_path("delayed write is refused");
  return make_error(ErrorCode::kSuperseded,
                    "the request was delayed, and a later one may have written the key meanwhile");
}

}  // namespace dodeca
