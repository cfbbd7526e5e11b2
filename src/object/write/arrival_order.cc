#include "object/write/arrival_order.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "map/settings.h"
#include "object/rounds/notice_round.h"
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
// Nor do the owners forget a version in less time, so only then can dates justify a refusal.
constexpr Duration kMinStallDuration = 1s;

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
  const WallTime max_date = connection.get_clock().convert_time(arrival_time) + kMaxPromptWriteAge;
  return std::cmp_greater(time_ms, max_date.time_since_epoch() / 1ms);
}

Failure make_superseded_error() {
  count_rare_path("delayed write is refused");
  return make_error(ErrorCode::kSuperseded,
                    "the request was delayed, and a later one may have written the key meanwhile");
}

}  // namespace

// The responses to one query. Each count is one of owners.
struct ArrivalOrder::HistorySummary {
  void add_response(const GetTagResponse& response, const RequestArrival& arrival) {
    highest_tag = std::max(highest_tag, response.highest_tag);
    const KeyHistory history = response.history.value_or(KeyHistory());
    informed_count += history.version_delay.has_value();
    later_count += history.version_delay > Duration();
    much_later_count += history.version_delay > kMaxPromptWriteAge;
    overwritten_count +=
        history.unconditional_version_delay > arrival.max_time - arrival.estimated_time;
    pending_count += history.pending_write_delay > kMaxPromptWriteAge;
    preceded_count += history.predecessor_count > 0;
    max_predecessor_count = std::max(max_predecessor_count, history.predecessor_count);
  }

  TimePoint start_time;
  std::optional<Tag> highest_tag;
  int informed_count = 0;
  int later_count = 0;
  int much_later_count = 0;
  int overwritten_count = 0;
  int pending_count = 0;
  int preceded_count = 0;
  std::uint32_t max_predecessor_count = 0;  // A count of writes.
};

bool ArrivalOrder::has_history() const {
  return record_.key.kind == KeyKind::kObject || record_.key.kind == KeyKind::kPart ||
         record_.key.kind == KeyKind::kVersion;
}

bool ArrivalOrder::needs_query() const {
  return requester_ != nullptr && has_history() &&
         std::max(requester_->get_arrival().estimated_time, confirmation_time_) <
             connection_.get_runtime().get_time() - kMaxPromptWriteAge;
}

Task<Result<ArrivalOrder::Position>> ArrivalOrder::find_position() {
  count_rare_path("delayed write asks for the history of its key");
  const Result<HistorySummary> summary =
      co_await query_history({record_.id}, /*waits_for_later_writes=*/true);
  DODECA_CO_RETURN_IF_ERROR(summary);
  if (summary->overwritten_count >= kProofOwnerCount) {
    // In a versioned bucket, it would be acknowledged without being a version.
    const bool is_version = record_.key.kind == KeyKind::kObject &&
                            connection_.get_map()->find_versioning(record_.key.bucket) != nullptr;
    if (is_version) co_return make_superseded_error();
    co_return Position::kOverwritten;
  }
  if (summary->pending_count >= kSuspicionOwnerCount || would_undo_later_write(*summary))
    co_return make_superseded_error();
  confirmation_time_ = summary->start_time;
  co_return Position::kLatest;
}

Task<Result<int>> ArrivalOrder::count_predecessors(OrderedEffect effect) {
  if (requester_ == nullptr || !has_history()) co_return 0;
  const bool is_prompt =
      connection_.get_runtime().get_time() - requester_->get_arrival().estimated_time <=
      kMaxPromptWriteAge;
  if (is_prompt && slots_with_earlier_write_.size() < kSuspicionOwnerCount) co_return 0;
  const bool waits_for_later_writes = !effect.follows_base;
  const Result<HistorySummary> summary = co_await query_history(
      {.write_id = record_.id, .is_ordered = true, .ignores_tag_revisions = effect.keeps_tags},
      waits_for_later_writes);
  DODECA_CO_RETURN_IF_ERROR(summary);
  if (!is_prompt && ((waits_for_later_writes && summary->pending_count >= kSuspicionOwnerCount) ||
                     would_undo_later_write(*summary))) {
    co_return make_superseded_error();
  }
  confirmation_time_ = summary->start_time;
  if (summary->preceded_count < kSuspicionOwnerCount) co_return 0;
  count_rare_path("ordered write waits for an earlier write");
  co_return static_cast<int>(summary->max_predecessor_count);
}

void ArrivalOrder::report_failure() {
  if (!has_history()) return;
  GetTagRequest request{{}, record_.key, HistoryQuery{.write_id = record_.id, .has_failed = true}};
  notify_owners(connection_, make_route(connection_, record_.key), std::move(request));
}

// Repeats the query while the write must wait for a later one, but at most for kRetryTimeout.
Task<Result<ArrivalOrder::HistorySummary>> ArrivalOrder::query_history(
    HistoryQuery query, bool waits_for_later_writes) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  const auto attempt = [&](const GroupRoute& route) { return run_query(route, query); };
  Backoff backoff(2ms, 200ms);
  for (bool is_first_query = true;; is_first_query = false) {
    const TimePoint start_time = runtime.get_time();
    Result<HistorySummary> summary =
        co_await retry_while_fenced(connection_, record_.key, deadline, attempt);
    DODECA_CO_RETURN_IF_ERROR(summary);
    summary->start_time = start_time;
    if (summary->overwritten_count >= kProofOwnerCount) co_return summary;
    // A delayed query makes other writes look earlier, and a delayed response misses them.
    if (is_first_query && runtime.get_time() - start_time > kMaxPromptWriteAge) continue;
    if (!waits_for_later_writes || summary->pending_count < kSuspicionOwnerCount ||
        runtime.get_time() >= deadline) {
      co_return summary;
    }
    co_await runtime.sleep_for(backoff.take_delay());
  }
}

Task<Result<ArrivalOrder::HistorySummary>> ArrivalOrder::run_query(const GroupRoute& route,
                                                                   HistoryQuery query) {
  Runtime& runtime = connection_.get_runtime();
  const RequestArrival arrival = requester_->get_arrival();
  HistorySummary summary;
  const auto send = [&](HolderIndex slot) {
    query.request_age = runtime.get_time() - arrival.estimated_time;
    return connection_.get_rpc_client().prepare_call(
        route.holders[slot].address, GetTagRequest{route.make_header(slot), record_.key, query},
        kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex /*slot*/, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    summary.add_response(response, arrival);
    return ReplyOutcome::kAccepted;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
      connection_, route,
      {.quorum_size = kWriteQuorum,
       .initial_slots = get_responsive_slots(connection_, route, kUnreachableDuration),
       .retry_deadline = runtime.get_time() + kRetryTimeout},
      send, handle));
  co_return summary;
}

bool ArrivalOrder::would_undo_later_write(const HistorySummary& summary) const {
  const TimePoint arrival_time = requester_->get_arrival().estimated_time;
  const bool is_stalled =
      summary.start_time - std::max(arrival_time, confirmation_time_) > kMinStallDuration;
  return summary.much_later_count >= kSuspicionOwnerCount ||
         (is_stalled && confirmation_time_ == TimePoint::min() &&
          summary.later_count >= kProofOwnerCount) ||
         (is_stalled && summary.informed_count < kProofOwnerCount &&
          may_have_later_version(connection_, summary.highest_tag, arrival_time));
}

}  // namespace dodeca
