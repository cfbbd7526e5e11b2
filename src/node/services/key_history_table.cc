#include "node/services/key_history_table.h"

#include "common/rare_path.h"
#include "object/requester.h"
#include "record/version_history.h"
#include "store/record_store.h"

namespace dodeca {
namespace {

// For writes that are not queued by their tickets. It leaves the rest of kMaxPromptWriteAge for the
// error of the arrival times.
constexpr Duration kMinPredecessorLead = kMaxPromptWriteAge / 2;
// For how long a stage or a commit that waits for the disk counts as running.
constexpr Duration kMaxSyncDuration = 5s;
constexpr Duration kMaxAge = std::chrono::years(1);

// The bound keeps the differences of any two results within the range of Duration.
TimePoint compute_arrival_time(std::optional<Duration> request_age, TimePoint now) {
  return now - std::clamp<Duration>(request_age.value_or(0s), 0s, kMaxAge);
}

Duration compute_age(TimePoint time, TimePoint now) { return now - std::max(time, now - kMaxAge); }

// A write of the name can replace the null version, so those two share a queue.
KeyHistoryTable::QueueIds compute_queue_ids(ShardId shard, const ObjectKey& key,
                                            bool selects_latest_version) {
  std::uint64_t hash = std::hash<std::string>()(key.name);
  hash = mix_bits(hash + to_integer(key.bucket)) + key.upload_id.write_id.random;
  hash = mix_bits(mix_bits(hash) + (std::uint64_t{key.part_number} << 8 | shard.slot));
  if (key.kind != KeyKind::kVersion || *key.version_id == kNullVersionId) return {hash};
  KeyHistoryTable::QueueIds ids{mix_bits(hash + mix_bits(key.version_id->write_id.random))};
  if (selects_latest_version) ids.push_back(hash);
  return ids;
}

}  // namespace

void KeyHistoryTable::Arrivals::add_arrival(TimePoint time, const QueueEntry& entry) {
  if (entry.removes_numbered_version) return;
  if (entry.connection_id != latest_connection_id) {
    other_connection_time = std::max(other_connection_time, std::min(time, latest_time));
    if (time > latest_time) latest_connection_id = entry.connection_id;
  }
  latest_time = std::max(latest_time, time);
  if (!entry.changes_only_tags) modification_time = std::max(modification_time, time);
}

void KeyHistoryTable::Arrivals::exclude_connection(std::uint64_t connection_id) {
  if (connection_id == 0 || connection_id != latest_connection_id) return;
  latest_time = other_connection_time;
  modification_time = std::min(modification_time, other_connection_time);
}

bool KeyHistoryTable::is_predecessor(const PendingWrite& other, const PendingWrite& write) {
  // The queue of the name orders them. A write that has moved on to a later version is still here.
  if (other.has_further_queue && write.has_further_queue) return false;
  if (other.entry.is_queued_by_ticket && write.entry.is_queued_by_ticket)
    return other.entry.ticket < write.entry.ticket;
  return other.arrival_time != kUnknownTime &&
         other.arrival_time + kMinPredecessorLead < write.arrival_time;
}

// Otherwise `other` has seen the ticket of `write`, commits above it, or waits for it. The queue
// of the name judges two writes that are in both.
bool KeyHistoryTable::may_undo(const PendingWrite& write, const PendingWrite& other) {
  if (other.entry_number >= write.ticket_number || other.entry_number == write.entry_number ||
      (other.has_further_queue && write.has_further_queue)) {
    return false;
  }
  if (!other.has_ticket || other.entry.ticket < write.entry.ticket) return true;
  return other.entry.is_ordered && other.entry_number < write.entry_number;
}

KeyHistoryTable::History& KeyHistoryTable::take_history(std::uint64_t queue_id) {
  History& history = histories_[queue_id % kHistoryCount];
  if (history.queue_id == queue_id) return history;
  return history = {.queue_id = queue_id,
                    .evicted_arrival_time =
                        std::max(history.evicted_arrival_time, history.arrivals.latest_time),
                    .evicted_ticket = history.evicted_ticket};
}

KeyHistoryTable::Queue& KeyHistoryTable::take_queue(std::uint64_t queue_id) {
  if (queues_.get_total_weight() == kMaxQueueCount && queues_.find_value(queue_id) == nullptr) {
    auto& oldest = queues_.get_oldest();
    evict_writes(oldest.key, oldest.value, oldest.value.size());
  }
  return queues_.put_value(queue_id);
}

KeyHistoryTable::PendingWrite* KeyHistoryTable::find_write(std::uint64_t queue_id,
                                                           const WriteId& record_id) {
  Queue* const queue = queues_.find_value(queue_id);
  if (queue == nullptr) return nullptr;
  const auto write = std::ranges::find(*queue, record_id, &PendingWrite::record_id);
  return write == queue->end() ? nullptr : &*write;
}

template <class Predicate>
void KeyHistoryTable::finish_writes(std::uint64_t queue_id, Queue& queue, Predicate is_finished) {
  for (auto write = queue.begin(); write != queue.end();) {
    if (!is_finished(*write)) {
      ++write;
      continue;
    }
    if (write->arrival_time != kUnknownTime) {
      take_history(queue_id).arrivals.add_arrival(write->arrival_time, write->entry);
      for (PendingWrite& other : queue) {
        if (may_undo(other, *write))
          other.finished_arrivals.add_arrival(write->arrival_time, write->entry);
      }
    }
    write = queue.erase(write);
  }
}

void KeyHistoryTable::evict_writes(std::uint64_t queue_id, Queue& queue, std::size_t count) {
  auto& evicted_ticket = histories_[queue_id % kHistoryCount].evicted_ticket;
  finish_writes(queue_id, queue, [&](const PendingWrite& write) {
    if (count == 0) return false;
    --count;
    const Ticket& ticket = write.entry.ticket;
    evicted_ticket = std::max(evicted_ticket, std::pair(ticket.epoch, ticket.counter));
    for (PendingWrite& other : queue) {
      if (!write.entry.has_own_tag || !other.earlier_tickets) continue;
      other.earlier_tickets->has_unknown_stages = true;
      if (TicketPrefix& bound = other.earlier_tickets->unknown_bound; ticket < other.entry.ticket)
        bound = std::max(bound, std::pair(ticket.epoch, ticket.counter + 1));
    }
    return true;
  });
}

void KeyHistoryTable::remove_write(std::uint64_t queue_id, PendingWrite& write,
                                   bool may_take_effect) {
  if (!may_take_effect) write.arrival_time = kUnknownTime;
  Queue& queue = *queues_.find_value(queue_id);
  finish_writes(queue_id, queue, [number = write.entry_number](const PendingWrite& other) {
    return other.entry_number == number;
  });
  if (queue.empty()) queues_.erase_value(queue_id);
}

KeyHistoryTable::PendingWrite& KeyHistoryTable::enter_queue(std::uint64_t queue_id,
                                                            bool has_further_queue,
                                                            const PendingWrite& request,
                                                            const StoredState& stored,
                                                            TimePoint now) {
  Queue& queue = take_queue(queue_id);
  const auto is_own_write = [&](const PendingWrite& write) {
    return write.entry.ticket.id == request.entry.ticket.id;
  };
  // Such a write must enter again before it proposes, and is then judged as a late one.
  finish_writes(queue_id, queue, [&](const PendingWrite& write) {
    return !write.entry.has_own_tag && !write.is_running(now) && !is_own_write(write);
  });
  auto write = std::ranges::find_if(queue, is_own_write);
  const bool is_new = write == queue.end();
  if (is_new) {
    if (queue.size() == kMaxQueueLength) {
      // An evicted write may be refused as late, so the next ones in turn must stay.
      auto evicted = std::ranges::min_element(queue, {}, &PendingWrite::expiry_time);
      if (evicted->is_running(now)) {
        // A flood of one kind of write must not displace the other kind.
        const auto is_ordered = [](const PendingWrite& other) { return other.entry.is_ordered; };
        const bool evicts_ordered =
            2 * std::ranges::count_if(queue, is_ordered) > std::ssize(queue);
        evicted = std::ranges::max_element(queue, {}, [&](const PendingWrite& other) {
          return std::pair(is_ordered(other) == evicts_ordered, other.entry.ticket);
        });
      }
      std::iter_swap(queue.begin(), evicted);
      evict_writes(queue_id, queue, 1);
    }
    write = queue.insert(queue.end(), request);
    write->has_further_queue = has_further_queue;
    write->entry_number = ++request_count_;
  }
  if (is_new || request.entry.ticket > write->entry.ticket) {
    const History& history = histories_[queue_id % kHistoryCount];
    write->entry = request.entry;
    write->ticket_number = ++request_count_;
    write->finished_arrivals = history.queue_id == queue_id ? history.arrivals : Arrivals();
    write->memory_start_time = std::max(stored.ownership_time, history.evicted_arrival_time);
    if (stored.describes_head && !has_further_queue)
      bound_earlier_tickets(queue_id, *write, stored);
  }
  write->record_id = request.record_id;
  write->entry.is_queued_by_ticket |= request.entry.is_queued_by_ticket;
  if (request.arrival_time != kUnknownTime)
    write->arrival_time = std::min(write->arrival_time, request.arrival_time);
  write->expiry_time = request.expiry_time;
  return *write;
}

void KeyHistoryTable::bound_earlier_tickets(std::uint64_t queue_id, PendingWrite& write,
                                            const StoredState& stored) {
  if (!write.earlier_tickets) {
    // The queue has got every stage since the oldest of those writes, which precedes their own.
    const Queue& queue = *queues_.find_value(queue_id);
    const auto other = std::ranges::find_if(
        queue, [](const PendingWrite& other) { return other.earlier_tickets.has_value(); });
    write.earlier_tickets = {.has_unknown_stages =
                                 other == queue.end() ? stored.may_have_stages
                                                      : other->earlier_tickets->has_unknown_stages};
  }
  EarlierTickets& tickets = *write.earlier_tickets;
  tickets.committed_bound = std::max(tickets.committed_bound, stored.head_ticket);
  if (!tickets.has_unknown_stages) return;
  TicketPrefix evicted_bound = histories_[queue_id % kHistoryCount].evicted_ticket;
  if (evicted_bound != TicketPrefix()) ++evicted_bound.second;
  tickets.unknown_bound =
      std::max({tickets.unknown_bound, evicted_bound, TicketPrefix(stored.memory_start_epoch, 0)});
}

void KeyHistoryTable::add_earlier_tickets(const Queue& queue, const PendingWrite& write,
                                          TimePoint now, QueueState& state) {
  std::optional<Ticket>& max_ticket = state.max_earlier_ticket;
  max_ticket = write.earlier_tickets->committed_bound;
  const auto add_ticket = [&](const Ticket& ticket, bool is_stalled) {
    if (max_ticket < ticket) max_ticket = ticket;
    if (is_stalled) state.stalled_tickets.push_back(ticket);
  };
  if (const TicketPrefix& bound = write.earlier_tickets->unknown_bound; bound != TicketPrefix())
    add_ticket({bound.first, bound.second}, /*is_stalled=*/true);
  for (const PendingWrite& other : queue) {
    if (!other.entry.is_ordered && other.entry.ticket < write.entry.ticket)
      add_ticket(other.entry.ticket, !other.is_running(now));
  }
}

std::optional<KeyHistoryTable::Stage> KeyHistoryTable::add_stage(const PutWriteRequest& stage,
                                                                 const StoredState& stored,
                                                                 TimePoint now) {
  const WriteRecord& record = stage.record;
  const std::optional<QueueEntry>& entry = stage.queue_entry;
  if (record.version || !has_queue(record.key) || !(entry || stage.request_age || stage.proposal))
    return std::nullopt;
  const TagProposal proposal = stage.proposal.value_or(TagProposal());
  // A repeated stage without an age may follow a commit of its write.
  PendingWrite request{
      .record_id = record.id,
      .entry = entry.value_or(QueueEntry{.ticket = {proposal.epoch, proposal.time_ms, record.id},
                                         .is_ordered = !stage.proposal,
                                         .has_own_tag = stage.proposal.has_value()}),
      .has_ticket = entry.has_value(),
      .is_arrival_before_commit = stage.request_age || !stage.is_repeated,
      .expiry_time = now + kMaxSyncDuration};
  if (entry || request.is_arrival_before_commit) {
    request.arrival_time =
        compute_arrival_time(entry ? entry->request_age : stage.request_age, now);
  }

  Stage result{
      compute_queue_ids(stage.header.shard, record.key, request.entry.selects_latest_version),
      record.id};
  for (const std::uint64_t queue_id : result.queue_ids) {
    enter_queue(queue_id, queue_id != result.queue_ids.back(), request, stored, now);
    add_other_tickets(queue_id, record.id, result.concurrent_proposal);
  }
  return result;
}

void KeyHistoryTable::add_other_tickets(std::uint64_t queue_id, const WriteId& record_id,
                                        std::optional<TagProposal>& proposal) const {
  const auto add_ticket = [&](Epoch epoch, std::uint64_t counter) {
    if (counter == 0) return;
    if (!proposal) proposal.emplace();
    proposal->merge_proposal({epoch, counter});
  };
  std::apply(add_ticket, histories_[queue_id % kHistoryCount].evicted_ticket);
  for (const PendingWrite& other : *queues_.find_value(queue_id)) {
    if (other.record_id != record_id)
      add_ticket(other.entry.ticket.epoch, other.entry.ticket.counter);
  }
}

void KeyHistoryTable::finish_stage(const Stage& stage, TimePoint now, PutWriteResponse& response) {
  response.concurrent_proposal = stage.concurrent_proposal;
  std::optional<QueueState> state;
  bool has_ticket = false;
  for (const std::uint64_t queue_id : stage.queue_ids) {
    PendingWrite* const write = find_write(queue_id, stage.record_id);
    if (write == nullptr) return;
    if (!write->is_committing) write->expiry_time = now + kRunningWriteTimeout;
    has_ticket = write->has_ticket;
    add_queue_state(queue_id, *write, now, state);
  }
  response.has_earlier_write = state->predecessor_count > 0 || state->has_stalled_predecessor;
  if (has_ticket) response.queue_state = state;
}

void KeyHistoryTable::add_queue_state(std::uint64_t queue_id, const PendingWrite& write,
                                      TimePoint now, std::optional<QueueState>& state) const {
  if (!state)
    state = {.idle_time = kMaxAge, .modification_idle_time = kMaxAge, .memory_age = kMaxAge};
  Arrivals arrivals = write.finished_arrivals;
  bool has_unconditional_predecessor = false;
  for (const PendingWrite& other : *queues_.find_value(queue_id)) {
    if (&other == &write) continue;
    const bool is_running = other.is_running(now);
    if (may_undo(write, other)) {
      arrivals.add_arrival(other.arrival_time, other.entry);
      state->has_pending_write |= is_running && !other.entry.is_ordered;
    }
    if (!is_predecessor(other, write)) continue;
    state->earlier_write_count += is_running ? 1 : 0;
    if (!write.entry.is_ordered && !other.entry.is_ordered) continue;
    state->has_replacing_predecessor |=
        is_running && !other.entry.changes_only_tags && !other.entry.selects_latest_version;
    if (is_running &&
        (other.entry.is_ordered || !std::exchange(has_unconditional_predecessor, true)))
      ++state->predecessor_count;
    state->has_stalled_predecessor |= !is_running && other.entry.has_own_tag;
  }
  arrivals.exclude_connection(write.entry.connection_id);
  if (write.earlier_tickets) add_earlier_tickets(*queues_.find_value(queue_id), write, now, *state);
  state->ticket_number += write.ticket_number;
  state->is_overtaken |= write.is_overtaken;
  state->idle_time = std::min(state->idle_time, compute_age(arrivals.latest_time, now));
  state->modification_idle_time =
      std::min(state->modification_idle_time, compute_age(arrivals.modification_time, now));
  state->memory_age = std::min(state->memory_age, compute_age(write.memory_start_time, now));
}

std::optional<KeyHistoryTable::Commit> KeyHistoryTable::prepare_commit(
    const PutWriteRequest& request, TimePoint now) {
  const WriteRecord& record = request.record;
  if (!record.version || !has_queue(record.key)) return std::nullopt;
  const Version& version = *record.version;
  return Commit{
      compute_queue_ids(request.header.shard, record.key, /*selects_latest_version=*/true),
      {version.tag.epoch, version.tag.counter, record.id},
      version.kind,
      compute_arrival_time(request.request_age, now),
      now,
      version.kind == WriteKind::kUnconditional && !version.attributes.upload_id &&
          !has_linked_blobs(record) && !request.is_write_back && !record.is_saved,
      record.key.kind == KeyKind::kVersion || !is_unversioned(version)};
}

Status KeyHistoryTable::admit_commit(const Commit& commit) {
  if (const PendingWrite* write = find_write(commit.queue_ids.back(), commit.tag.id);
      commit.is_refusable && write != nullptr && write->is_overtaken) {
    count_rare_path("owner refuses an overtaken commit");
    return make_error(ErrorCode::kAlreadyExists,
                      "the commit was delayed, and a later write of the key has overtaken it");
  }
  if (commit.kind == WriteKind::kWithdrawal) return {};
  for (const std::uint64_t queue_id : commit.queue_ids) {
    PendingWrite* const write = find_write(queue_id, commit.tag.id);
    if (write == nullptr) continue;
    write->expiry_time = commit.receipt_time + kMaxSyncDuration;
    write->is_committing = true;
  }
  return {};
}

void KeyHistoryTable::add_commit(const Commit& commit, const std::optional<Tag>& highest_tag) {
  const bool is_highest = highest_tag && highest_tag->get_record_id() == commit.tag.id;
  for (const std::uint64_t queue_id : commit.queue_ids) {
    PendingWrite* write = find_write(queue_id, commit.tag.id);
    if (write == nullptr) continue;
    if (commit.kind == WriteKind::kWithdrawal) {
      // A revision keeps its position in the queue of the name while it stages another base.
      if (!write->has_ticket || write->entry.has_own_tag || queue_id != commit.queue_ids.back())
        remove_write(queue_id, *write, /*may_take_effect=*/false);
      continue;
    }
    write->arrival_time = std::min(write->arrival_time, commit.arrival_time);
    if (is_highest && commit.kind == WriteKind::kUnconditional && write->is_arrival_before_commit) {
      TimePoint& time = take_history(queue_id).unconditional_arrival_time;
      time = std::max(time, write->arrival_time);
    }
    // The version now stands for the stalled writes with lower tags.
    const Ticket covered_bound{commit.tag.epoch, commit.tag.counter};
    Queue& queue = *queues_.find_value(queue_id);
    for (PendingWrite& other : queue) {
      if (commit.kind != WriteKind::kUnconditional || !other.earlier_tickets) continue;
      if (auto& bound = other.earlier_tickets->committed_bound; bound < commit.tag)
        bound = commit.tag;
    }
    finish_writes(queue_id, queue, [&](const PendingWrite& other) {
      return other.record_id == commit.tag.id ||
             (!commit.is_removable && !other.is_running(commit.receipt_time) &&
              other.entry.ticket < covered_bound);
    });
    if (queue.empty()) queues_.erase_value(queue_id);
  }
}

// A tag remains, because some owners may have the commit.
void KeyHistoryTable::end_failed_write(std::uint64_t queue_id, const HistoryQuery& query) {
  PendingWrite* const write = find_write(queue_id, query.write_id);
  if (write == nullptr) return;
  if (query.has_no_effect || !write->entry.has_own_tag)
    return remove_write(queue_id, *write, !query.has_no_effect);
  if (!write->is_committing) write->expiry_time = kUnknownTime;
}

void KeyHistoryTable::add_delays(std::uint64_t queue_id, const HistoryQuery& query, TimePoint now,
                                 KeyHistory& delays) const {
  const TimePoint arrival_time = compute_arrival_time(query.request_age, now);
  const auto get_delay = [&](TimePoint time) {
    return time == kUnknownTime ? std::nullopt : std::optional(time - arrival_time);
  };
  const History& history = histories_[queue_id % kHistoryCount];
  if (history.queue_id == queue_id) {
    delays.unconditional_version_delay = get_delay(history.unconditional_arrival_time);
    delays.version_delay = query.ignores_tag_revisions
                               ? get_delay(history.arrivals.modification_time).value_or(-kMaxAge)
                               : get_delay(history.arrivals.latest_time);
  }
  const Queue* const queue = queues_.find_value(queue_id);
  if (query.queue_entry || queue == nullptr) return;
  // A gateway of release 0.4 commits despite QueueState::is_overtaken, unless it sees a later
  // write.
  const auto own_write = std::ranges::find(*queue, query.write_id, &PendingWrite::record_id);
  const bool is_overtaken = own_write != queue->end() && own_write->is_overtaken;
  for (const PendingWrite& other : *queue) {
    if (other.record_id == query.write_id || (other.entry.is_ordered && !is_overtaken)) continue;
    delays.pending_write_delay =
        std::max(delays.pending_write_delay, get_delay(other.arrival_time));
  }
}

KeyHistory KeyHistoryTable::answer_query(const GetTagRequest& request, const StoredState& stored,
                                         TimePoint now) {
  const HistoryQuery& query = *request.history_query;
  const std::optional<QueueEntry>& entry = query.queue_entry;
  KeyHistory result;
  std::optional<QueueState> state;
  const QueueIds queue_ids =
      compute_queue_ids(request.header.shard, request.key, entry && entry->selects_latest_version);
  for (const std::uint64_t queue_id : queue_ids) {
    if (query.has_failed) {
      end_failed_write(queue_id, query);
      continue;
    }
    PendingWrite& write =
        enter_queue(queue_id, queue_id != queue_ids.back(),
                    {.record_id = query.write_id,
                     .entry = entry.value_or(QueueEntry{.ticket = {.id = query.write_id},
                                                        .is_ordered = query.is_ordered}),
                     .has_ticket = entry.has_value(),
                     .arrival_time = compute_arrival_time(query.request_age, now),
                     .expiry_time = now + kRunningWriteTimeout},
                    stored, now);
    if (query.is_ordered) {
      write.entry.is_ordered =
          true;  // Without a ticket, the stage of a completion does not say so.
      for (PendingWrite& other : *queues_.find_value(queue_id))
        other.is_overtaken |= !other.is_running(now) && is_predecessor(other, write);
    }
    add_queue_state(queue_id, write, now, state);
    add_delays(queue_id, query, now, result);
    if (query.is_before_stage)
      add_other_tickets(queue_id, query.write_id, result.concurrent_proposal);
  }
  if (state) result.predecessor_count = state->predecessor_count;
  if (entry) result.queue_state = state;
  return result;
}

}  // namespace dodeca
