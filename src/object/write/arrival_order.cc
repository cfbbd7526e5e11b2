#include "object/write/arrival_order.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/write_id.h"
#include "object/rounds/write_round.h"
#include "object/write/write_preparation.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

constexpr int kMaxQueryRepeatCount = 2;
constexpr Duration kMaxPendingWriteWait = 5s;  // Only below feature version 5.
constexpr Duration kKeepAliveInterval = kRunningWriteTimeout / 2;
// A write polls after this time per predecessor, or up to four times that during a long wait.
constexpr Duration kPollIntervalPerWrite = 2ms;
constexpr Duration kPollIntervalPerWritePair =
    4us;  // 2 ms behind 22 writes, and 250 ms behind 250.

Failure make_superseded_error() {
  count_rare_path("delayed write is refused");
  return make_error(ErrorCode::kSuperseded,
                    "the request was delayed, and a later one may have written the key meanwhile");
}

Ticket convert_to_ticket(const Tag& tag) { return {tag.epoch, tag.counter, tag.write_id}; }

}  // namespace

bool ArrivalOrder::has_ticket() const {
  return key_ && has_queue(*key_) && (requester_ != nullptr || entry_.has_own_tag);
}

// An owner of release 0.4 queues by arrival. Two orders can make writes wait in a cycle, so a write
// that waits during the upgrade changes to the new one.
bool ArrivalOrder::is_queued_by_ticket() const {
  return connection_.get_map()->header.feature_version >= kFeatureVersion5;
}

TimePoint ArrivalOrder::get_min_arrival_time() const {
  return requester_ != nullptr ? arrival_time_ - requester_->get_arrival().max_read_delay
                               : arrival_time_;
}

// An owner lets other writes pass only after kRunningWriteTimeout.
bool ArrivalOrder::is_summary_recent() const {
  return connection_.get_runtime().get_time() - summary_.get_start_time() <= kMaxPromptWriteAge;
}

bool ArrivalOrder::has_turn() const {
  return summary_.count_predecessors() == 0 && summary_.excludes_later_write(keeps_tags_);
}

Task<Status> ArrivalOrder::take_ticket(ObjectKey key) {
  // A read may still find that the request needs no write.
  if (requester_ == nullptr || !is_queued_by_ticket() ||
      !has_reachable_write_quorum(connection_, key, SlotSet::make_full())) {
    co_return Status{};
  }
  DODECA_CO_RETURN_IF_ERROR(co_await refresh_map_and_clock(connection_, key));
  const TimePoint start_time = connection_.get_runtime().get_time();
  const ClusterClock& clock = connection_.get_clock();
  key_ = std::move(key);
  record_id_ = draw_write_id(connection_.get_runtime());
  correct_id_timestamp(record_id_, clock);
  arrival_time_ = requester_->get_arrival().estimated_time;
  entry_.ticket = {connection_.get_map()->epoch, compute_successor_counter({}, clock.get_time()),
                   record_id_};
  DODECA_CO_RETURN_IF_ERROR(co_await run_query());
  TagProposal proposal = summary_.get_min_proposal();
  proposal.merge_proposal(
      {std::max(entry_.ticket.epoch, connection_.get_map()->epoch), entry_.ticket.counter});
  if (fix_ticket({proposal.epoch, proposal.time_ms}))
    DODECA_CO_RETURN_IF_ERROR(co_await run_query());
  while (key_->kind == KeyKind::kObject && summary_.has_replacing_predecessor()) {
    co_await wait_for_next_poll(start_time);
    DODECA_CO_RETURN_IF_ERROR(co_await requester_->check_cancellation());
    DODECA_CO_RETURN_IF_ERROR(co_await run_query());
  }
  co_return Status{};
}

Task<> ArrivalOrder::keep_running() {
  Runtime& runtime = connection_.get_runtime();
  TimePoint query_time = summary_.get_start_time();
  while (is_queued()) {
    co_await runtime.sleep_for(query_time + kKeepAliveInterval - runtime.get_time());
    if (summary_.get_start_time() > query_time) {
      query_time = summary_.get_start_time();
      continue;
    }
    query_time = runtime.get_time();
    // A gateway that reaches no write quorum must not block the key.
    if (!co_await send_query(/*updates_summary=*/false)) break;
  }
}

void ArrivalOrder::prepare_stage(const GroupRoute& route, const TagProposal& proposal,
                                 TimePoint arrival_time, PutWriteRequest& stage) {
  key_ = stage.record.key;
  record_id_ = stage.record.id;
  arrival_time_ = arrival_time;
  Ticket& ticket = entry_.ticket;
  if (!is_ticket_fixed_) {
    const WriteId id = ticket.id == WriteId() ? record_id_ : ticket.id;
    ticket = std::max(ticket, Ticket{proposal.epoch, proposal.time_ms, id});
  }
  if (entry_.has_own_tag) stage.proposal = TagProposal{ticket.epoch, ticket.counter};
  if (!has_ticket()) return;
  stage.queue_entry = make_query().queue_entry;
  summary_.begin_round(*key_, get_min_arrival_time(), route);
}

void ArrivalOrder::add_stage_response(SlotIndex slot, const PutWriteResponse& response) {
  if (is_queued() && response.is_synced) summary_.add_stage_response(slot, response);
}

bool ArrivalOrder::fix_ticket(const Tag& tag) {
  const Ticket ticket{tag.epoch, tag.counter, entry_.ticket.id};
  if (std::exchange(is_ticket_fixed_, true) || !has_ticket() || ticket <= entry_.ticket)
    return false;
  count_rare_path("write raises its ticket");
  entry_.ticket = ticket;
  return true;
}

Task<Result<ArrivalOrder::Position>> ArrivalOrder::find_position(bool is_cancellable) {
  count_rare_path("delayed write asks for the history of its key");
  // In a versioned bucket, it would be acknowledged without being a version.
  const bool is_version = key_->kind == KeyKind::kObject &&
                          connection_.get_map()->find_versioning(key_->bucket) != nullptr;
  const TimePoint start_time = connection_.get_runtime().get_time();
  while (true) {
    DODECA_CO_RETURN_IF_ERROR(co_await update_summary());
    if (has_turn()) co_return Position::kLatest;
    if (!is_version && summary_.is_overwritten()) co_return Position::kOverwritten;
    // The commit of a pending write also corrects its arrival time.
    // In the order of arrivals, that write can in turn wait for an ordered one behind this one.
    const bool awaits_pending_write =
        summary_.has_pending_write() &&
        (is_queued_by_ticket() ||
         connection_.get_runtime().get_time() - start_time < kMaxPendingWriteWait);
    if (summary_.count_predecessors() == 0 && !awaits_pending_write)
      co_return make_superseded_error();
    co_await wait_for_next_poll(start_time);
    if (is_cancellable) DODECA_CO_RETURN_IF_ERROR(co_await requester_->check_cancellation());
  }
}

Task<Result<int>> ArrivalOrder::count_predecessors(OrderedEffect effect, Tag base_tag) {
  if (!is_queued()) co_return 0;
  keeps_tags_ = effect.keeps_tags;
  // The write of such a base has not waited for this one, so the owners must judge it again.
  const bool is_below_base = entry_.ticket < convert_to_ticket(base_tag);
  if (is_below_base) entry_.ticket = {base_tag.epoch, base_tag.counter + 1, entry_.ticket.id};
  if (is_below_base || !is_summary_recent() || !has_turn()) {
    DODECA_CO_RETURN_IF_ERROR(co_await update_summary());
  }
  if (const int count = summary_.count_predecessors(); count > 0) {
    count_rare_path("ordered write waits for an earlier write");
    co_return count;
  }
  if (!summary_.excludes_later_write(keeps_tags_)) co_return make_superseded_error();
  const Result<bool> should_repeat = co_await overtake_stalled_writes(std::move(base_tag));
  co_return should_repeat.map([](bool value) { return value ? 1 : 0; });
}

Task<Status> ArrivalOrder::wait_for_predecessors() {
  if (!is_queued()) co_return Status{};
  const TimePoint start_time = connection_.get_runtime().get_time();
  while (true) {
    DODECA_CO_RETURN_IF_ERROR(co_await run_query());
    if (summary_.count_predecessors() == 0) {
      const Result<bool> should_repeat = co_await overtake_stalled_writes({});
      if (should_repeat != true) co_return should_repeat.map([](bool) {});
    }
    co_await wait_for_next_poll(start_time);
    DODECA_CO_RETURN_IF_ERROR(co_await requester_->check_cancellation());
  }
}

void ArrivalOrder::leave_queue(bool may_take_effect) {
  if (!key_ || !has_queue(*key_)) return;
  HistoryQuery query = make_query();
  query.has_failed = true;
  query.has_no_effect = !may_take_effect;
  notify_owners(connection_, make_route(connection_, *key_), GetTagRequest{{}, *key_, query});
}

HistoryQuery ArrivalOrder::make_query() const {
  const Duration age = connection_.get_runtime().get_time() - arrival_time_;
  HistoryQuery query{.write_id = record_id_,
                     .request_age = age,
                     .is_ordered = entry_.is_ordered && requester_ != nullptr,
                     .ignores_tag_revisions = keeps_tags_};
  if (!has_ticket()) return query;
  QueueEntry& entry = query.queue_entry.emplace(entry_);
  entry.request_age = age;
  entry.is_queued_by_ticket = is_queued_by_ticket();
  if (requester_ != nullptr) entry.connection_id = requester_->get_arrival().connection_id;
  query.is_before_stage = !is_ticket_fixed_;
  return query;
}

Task<Status> ArrivalOrder::update_summary() {
  for (int repeat_count = 0;; ++repeat_count) {
    DODECA_CO_RETURN_IF_ERROR(co_await run_query());
    // An ordered write has read its base before the query, and an unconditional one commits next.
    const bool is_outdated = !entry_.is_ordered && repeat_count == 0 && !is_summary_recent();
    const bool is_conclusive =
        summary_.count_predecessors() > 0 || summary_.is_conclusive(keeps_tags_);
    if ((is_conclusive && !is_outdated) || repeat_count == kMaxQueryRepeatCount) co_return Status{};
  }
}

Task<Status> ArrivalOrder::send_query(bool updates_summary) {
  Runtime& runtime = connection_.get_runtime();
  const Duration arrival_error =
      requester_ != nullptr ? requester_->get_arrival().max_time - arrival_time_ : Duration();
  const auto attempt = [&](const GroupRoute& route) {
    if (updates_summary) summary_.begin_round(*key_, get_min_arrival_time(), route);
    const auto send = [this, &route](HolderIndex slot) {
      return connection_.get_rpc_client().prepare_call(
          route.holders[slot].address, GetTagRequest{route.make_header(slot), *key_, make_query()},
          kReadRequestTimeout);
    };
    const auto handle = [=, this](HolderIndex slot, const GetTagResponse& response) {
      if (!response.is_synced) return ReplyOutcome::kRetry;
      if (updates_summary) summary_.add_query_response(slot, response, entry_, arrival_error);
      return ReplyOutcome::kAccepted;
    };
    return run_owner_round(
        connection_, route,
        {.quorum_size = kWriteQuorum,
         .initial_slots = get_responsive_slots(connection_, route, kUnreachableDuration),
         .retry_deadline = runtime.get_time() + kRetryTimeout},
        send, handle);
  };
  co_return co_await retry_while_fenced(connection_, *key_, runtime.get_time() + kRetryTimeout,
                                        attempt);
}

Task<> ArrivalOrder::wait_for_next_poll(TimePoint start_time) {
  Runtime& runtime = connection_.get_runtime();
  const Duration min_delay = std::max(summary_.count_predecessors(), 1) * kPollIntervalPerWrite;
  // All later writes wait for this sleep, so it must not grow with the length of the wait alone.
  const Duration delay =
      std::clamp((runtime.get_time() - start_time) / 32, min_delay, 4 * min_delay);
  // Otherwise the polls of a long queue would delay the write for which they wait.
  const std::int64_t count = std::min(summary_.count_earlier_writes(), 1U << 16);
  const Duration queue_delay = count * count * kPollIntervalPerWritePair;
  return runtime.sleep_for(std::min(std::max(delay, queue_delay), kMaxPromptWriteAge));
}

Task<Result<bool>> ArrivalOrder::overtake_stalled_writes(Tag base_tag) {
  if (!has_overtaken_ && summary_.has_stalled_predecessor()) {
    count_rare_path("ordered write overtakes a stalled write");
    // A stage has not overtaken them.
    DODECA_CO_RETURN_IF_ERROR(co_await run_query());
    has_overtaken_ = summary_.count_predecessors() == 0;
    co_return true;
  }
  const MapPointer map = connection_.get_map();
  std::optional<EarlierWrites> writes = summary_.find_earlier_writes(entry_.ticket);
  if (!writes || map->header.feature_version < kFeatureVersion5) co_return false;
  // The results of two rounds differ with the owners that answer.
  const Epoch horizon = map->get_group(get_group_of_key(*map, *key_)).checkpoint.horizon;
  const bool has_versions = map->find_versioning(key_->bucket) != nullptr;
  std::erase_if(writes->stalled_tickets, [&](const Ticket& ticket) {
    return !has_versions || ticket.epoch < horizon ||
           decided_writes_.stalled_tickets.contains(ticket);
  });
  const Tag decided_tag =
      std::max({base_tag, Tag{horizon}, convert_to_tag(decided_writes_.max_ticket)});
  // A link can be above a write whose version would still become the latest.
  if (writes->stalled_tickets.empty() && convert_to_tag(writes->max_ticket) <= decided_tag)
    co_return false;
  DODECA_CO_RETURN_IF_ERROR(co_await void_stalled_writes(
      connection_, *key_, *writes, std::min(entry_.ticket.epoch, map->epoch)));
  decided_writes_.max_ticket = std::max(decided_writes_.max_ticket, writes->max_ticket);
  decided_writes_.stalled_tickets.merge(writes->stalled_tickets);
  co_return true;
}

}  // namespace dodeca
