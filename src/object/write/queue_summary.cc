#include "object/write/queue_summary.h"

#include "object/requester.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

// Each poll of a later write finds a ticket that is on this many owners on kSuspicionOwnerCount.
// And a version that was visible before an arrival is on 8 owners, and 10 had staged it by then, so
// at most 6 owners can report it, or a lower version, as later.
constexpr int kProofOwnerCount = 7;
// At most 2 owners lack the commit of a finished write.
constexpr int kSuspicionOwnerCount = 3;
// A gateway whose clock is further off accepts no signature.
constexpr Duration kMaxDateError = 15min;

}  // namespace

void QueueSummary::begin_round(const ObjectKey& key, TimePoint arrival_time,
                               const GroupRoute& route) {
  if (key.kind == KeyKind::kObject || key.version_id == kNullVersionId) object_bucket_ = key.bucket;
  group_ = route.group;
  arrival_time_ = arrival_time;
  // Another process may then answer for a slot.
  if (std::exchange(changed_epoch_, route.changed_epoch) != route.changed_epoch)
    proving_slots_ = {};
  round_ = {.start_time = connection_.get_runtime().get_time()};
}

void QueueSummary::add_stage_response(SlotIndex slot, const PutWriteResponse& response) {
  // An owner of release 0.4 can prove only that the write is prompt.
  add_state(slot,
            response.queue_state.value_or(
                QueueState{.memory_age = Duration::max(),
                           .predecessor_count = response.has_earlier_write ? 1U : 0U}),
            response.highest_tag);
}

void QueueSummary::add_query_response(SlotIndex slot, const GetTagResponse& response,
                                      const QueueEntry& entry, Duration arrival_error) {
  const KeyHistory history = response.history.value_or(KeyHistory());
  if (const std::optional<TagProposal>& proposal = history.concurrent_proposal)
    round_.min_proposal.merge_proposal({proposal->epoch, proposal->time_ms + 1});
  if (const std::optional<Tag>& tag = response.highest_tag)
    round_.min_proposal.merge_proposal({tag->epoch, tag->counter + 1});
  if (history.unconditional_version_delay > arrival_error) round_.overwritten_slots.insert(slot);
  if (response.highest_tag > Tag{entry.ticket.epoch, entry.ticket.counter, entry.ticket.id})
    round_.superseded_slots.insert(slot);
  if (history.queue_state) return add_state(slot, *history.queue_state, response.highest_tag);
  // An owner of release 0.4 reports the delays of later writes, or has forgotten them.
  QueueState state{.memory_age = Duration::max(), .predecessor_count = history.predecessor_count};
  const std::optional<Duration> delay = std::max(
      history.version_delay, entry.has_own_tag ? history.pending_write_delay : std::nullopt);
  if (delay <= kMaxPromptWriteAge &&
      (history.version_delay || is_version_older(response.highest_tag, -kMaxPromptWriteAge))) {
    state.idle_time = state.modification_idle_time = Duration::max();
  }
  add_state(slot, state, response.highest_tag);
}

void QueueSummary::add_state(SlotIndex slot, const QueueState& state,
                             const std::optional<Tag>& highest_tag) {
  round_.answered_slots.insert(slot);
  if (state.predecessor_count > 0) round_.preceded_slots.insert(slot);
  if (state.has_replacing_predecessor) round_.replaced_slots.insert(slot);
  round_.max_earlier_write_count =
      std::max(round_.max_earlier_write_count, state.earlier_write_count);
  if (state.has_stalled_predecessor) round_.stalled_slots.insert(slot);
  if (state.has_pending_write) round_.pending_slots.insert(slot);
  round_.max_predecessor_count = std::max(round_.max_predecessor_count, state.predecessor_count);
  if (state.max_earlier_ticket) round_.max_earlier_tickets.push_back(*state.max_earlier_ticket);
  round_.stalled_tickets.insert(state.stalled_tickets.begin(), state.stalled_tickets.end());

  const bool is_same_ticket =
      std::exchange(ticket_numbers_[slot], state.ticket_number) == state.ticket_number &&
      state.ticket_number != 0;
  // The owner has measured its durations between the start of the round and now.
  const Duration max_age = connection_.get_runtime().get_time() - arrival_time_;
  const Duration min_age = round_.start_time - arrival_time_;
  const bool needs_memory =
      state.memory_age < max_age - kMaxPromptWriteAge && may_have_forgotten_write(highest_tag);
  for (const bool ignores_tag_revisions : {false, true}) {
    SlotSet& proving_slots = proving_slots_[ignores_tag_revisions];
    if (!is_same_ticket || state.is_overtaken) proving_slots.erase(slot);
    if (state.is_overtaken) continue;
    Duration idle_time = ignores_tag_revisions ? state.modification_idle_time : state.idle_time;
    if (needs_memory) idle_time = std::min(idle_time, state.memory_age);
    if (idle_time >= max_age - kMaxPromptWriteAge) {
      proving_slots.insert(slot);
    } else if (idle_time >= min_age - kMaxPromptWriteAge) {
      round_.inconclusive_slots[ignores_tag_revisions].insert(slot);
    }
  }
}

bool QueueSummary::may_have_forgotten_write(const std::optional<Tag>& highest_tag) const {
  // Unless versioning is enabled, the removal of an absent null version leaves no record.
  const BucketVersioning* versioning =
      object_bucket_ ? connection_.get_map()->find_versioning(*object_bucket_) : nullptr;
  const bool may_have_changed =
      connection_.get_map_history().get_versioning_change_time() > arrival_time_;
  return (versioning != nullptr && (!versioning->is_enabled || may_have_changed)) ||
         !is_version_older(highest_tag, kMaxDateError);
}

bool QueueSummary::is_version_older(const std::optional<Tag>& highest_tag, Duration margin) const {
  // A checkpoint collects only the tombstones that were begun before its horizon.
  if (!highest_tag) {
    const GroupCheckpoint checkpoint = connection_.get_map()->get_group(group_).checkpoint;
    const MapHistory& history = connection_.get_map_history();
    // The second case serves a new process: a horizon is at least 2 s older than its checkpoint.
    return checkpoint.horizon == 0 ||
           history.get_receipt_time(checkpoint.horizon) <= arrival_time_ - kMaxRecentMapAge ||
           history.get_receipt_time(checkpoint.epoch) <= arrival_time_ + kMaxPromptWriteAge;
  }
  // A tag revision keeps the date of its base, so only its id shows when it was written.
  const std::uint64_t time_ms =
      std::max(get_time_bound_ms(*highest_tag), highest_tag->get_record_id().timestamp_us / 1000);
  const WallTime max_date = connection_.get_clock().convert_time(arrival_time_) - margin;
  return std::cmp_less_equal(time_ms, max_date.time_since_epoch() / 1ms);
}

int QueueSummary::count_predecessors() const {
  return round_.preceded_slots.size() < kSuspicionOwnerCount
             ? 0
             : static_cast<int>(std::min<std::uint32_t>(round_.max_predecessor_count, 1 << 16));
}

bool QueueSummary::has_replacing_predecessor() const {
  return round_.replaced_slots.size() >= kSuspicionOwnerCount;
}

bool QueueSummary::has_stalled_predecessor() const {
  return round_.stalled_slots.size() >= kSuspicionOwnerCount;
}

bool QueueSummary::has_pending_write() const {
  return round_.pending_slots.size() >= kSuspicionOwnerCount;
}

// Of 10 owners, 6 have had both the stage and the last ticket of a write that may commit.
std::optional<EarlierWrites> QueueSummary::find_earlier_writes(const Ticket& ticket) const {
  std::vector<Ticket> tickets = round_.max_earlier_tickets;
  if (std::ssize(tickets) < kSuspicionOwnerCount) return std::nullopt;
  std::ranges::sort(tickets, std::greater());
  Ticket previous_ticket = ticket;
  if (previous_ticket.id.random-- == 0) --previous_ticket.id.timestamp_us;
  EarlierWrites writes{std::min(tickets[kSuspicionOwnerCount - 1], previous_ticket)};
  writes.stalled_tickets = {round_.stalled_tickets.begin(),
                            round_.stalled_tickets.upper_bound(writes.max_ticket)};
  return writes;
}

bool QueueSummary::excludes_later_write(bool ignores_tag_revisions) const {
  return (proving_slots_[ignores_tag_revisions] & round_.answered_slots).size() >= kProofOwnerCount;
}

bool QueueSummary::is_conclusive(bool ignores_tag_revisions) const {
  const SlotSet slots =
      proving_slots_[ignores_tag_revisions] | round_.inconclusive_slots[ignores_tag_revisions];
  return excludes_later_write(ignores_tag_revisions) ||
         (slots & round_.answered_slots).size() < kProofOwnerCount;
}

bool QueueSummary::is_overwritten() const {
  return round_.overwritten_slots.size() >= kProofOwnerCount ||
         round_.superseded_slots.size() >= kProofOwnerCount;
}

}  // namespace dodeca
