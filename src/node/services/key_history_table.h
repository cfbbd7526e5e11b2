#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

#include "common/eviction_list.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// The queue of each object, part and numbered version: the tickets of its unfinished writes, and
// when their requests and those of the finished ones arrived, by this node's clock. It is bounded
// and in memory, and reports since when it is complete. docs/protocol/write.md has the rules.
class KeyHistoryTable {
 public:
  // The hashes of the queues that a write enters. That of a numbered version precedes the name's.
  using QueueIds = boost::container::static_vector<std::uint64_t, 2>;
  // What the owner knows apart from this table, before a stage or query.
  struct StoredState {
    TimePoint ownership_time;  // This process has owned the shard since then.
    // The rest is only for a write without its own tag that enters the queue of its name.
    bool describes_head = false;
    std::optional<Ticket> head_ticket;  // Of the highest version, if that is unconditional.
    bool may_have_stages = false;
    Epoch memory_start_epoch = 0;  // Above the tickets from before ownership_time, if any remain.
  };
  // A stage that waits for the disk.
  struct Stage {
    QueueIds queue_ids;
    WriteId record_id;
    std::optional<TagProposal> concurrent_proposal;  // See PutWriteResponse.
  };
  // What the table needs of a commit, whose record the store takes.
  struct Commit {
    QueueIds queue_ids;
    Ticket tag;  // With the id of the record.
    WriteKind kind{};
    TimePoint arrival_time;
    TimePoint receipt_time;
    bool is_refusable = false;  // No Paxos has chosen it, and no reader has seen it.
    bool is_removable = false;  // Its removal would expose the lower versions.
  };

  // Returns nothing unless `stage` enters a queue. It must precede the lookup of the key's highest
  // tag.
  std::optional<Stage> add_stage(const PutWriteRequest& stage, const StoredState& stored,
                                 TimePoint now);
  // Adds the state of the queues to the response.
  void finish_stage(const Stage& stage, TimePoint now, PutWriteResponse& response);
  // Returns nothing unless the record of `request` is a version of an object or part.
  static std::optional<Commit> prepare_commit(const PutWriteRequest& request, TimePoint now);
  // Fails if an ordered write has overtaken the commit, which would supersede it. Call it before
  // the store gets the record.
  Status admit_commit(const Commit& commit);
  // Requires: the store shows the commit, and `highest_tag` of its key.
  void add_commit(const Commit& commit, const std::optional<Tag>& highest_tag);
  // Requires: `request` has a history_query.
  KeyHistory answer_query(const GetTagRequest& request, const StoredState& stored, TimePoint now);

 private:
  static constexpr std::size_t kMaxQueueCount = 16384;
  static constexpr std::size_t kMaxQueueLength = 256;
  static constexpr std::size_t kHistoryCount = 65536;
  static constexpr TimePoint kUnknownTime = TimePoint::min();

  using TicketPrefix = std::pair<Epoch, std::uint64_t>;  // Without the id.
  // The latest arrivals among some writes. Each is late by the delay of the message that stated it.
  struct Arrivals {
    void add_arrival(TimePoint time, const QueueEntry& entry);
    // Requests of one connection are served in their order, but may be dated by the last one.
    void exclude_connection(std::uint64_t connection_id);

    TimePoint latest_time = kUnknownTime;
    TimePoint modification_time = kUnknownTime;  // Of all but the tag revisions.
    std::uint64_t latest_connection_id = 0;
    TimePoint other_connection_time = kUnknownTime;  // Bounds those of all other connections.
  };
  // Bounds of the writes that are no longer in the queue, and may have a commit.
  struct EarlierTickets {
    std::optional<Ticket> committed_bound;
    bool has_unknown_stages = false;  // The store may have a stage that the queue lacks.
    TicketPrefix unknown_bound;       // Exclusive. Zero if no such stage has a ticket.
  };
  struct PendingWrite {
    bool is_running(TimePoint now) const { return expiry_time > now; }

    WriteId record_id;
    QueueEntry entry;  // Without a ticket, it is derived from the proposal.
    bool has_ticket = false;
    bool is_arrival_before_commit = false;  // The write cannot have been visible at arrival_time.
    bool has_further_queue =
        false;  // This is the queue of a version, and it is also in the name's.
    bool is_overtaken = false;
    bool is_committing = false;
    TimePoint arrival_time = kUnknownTime;
    TimePoint expiry_time = kUnknownTime;
    std::uint64_t entry_number = 0;   // Orders the first requests of the writes.
    std::uint64_t ticket_number = 0;  // Likewise, for the request that stated the present ticket.
    // As of that request.
    Arrivals finished_arrivals;
    TimePoint memory_start_time;
    std::optional<EarlierTickets> earlier_tickets;  // See bound_earlier_tickets.
  };
  using Queue = boost::container::small_vector<PendingWrite, 1>;
  // Of the writes that have left the queue `queue_id`.
  struct History {
    std::uint64_t queue_id = 0;
    Arrivals arrivals;
    TimePoint unconditional_arrival_time = kUnknownTime;  // Of those that became the highest.
    // These two cover all that was evicted with this index.
    TimePoint evicted_arrival_time = kUnknownTime;
    TicketPrefix evicted_ticket;
  };

  static bool is_predecessor(const PendingWrite& other, const PendingWrite& write);
  static bool may_undo(const PendingWrite& write, const PendingWrite& other);
  History& take_history(std::uint64_t queue_id);
  Queue& take_queue(std::uint64_t queue_id);
  PendingWrite* find_write(std::uint64_t queue_id, const WriteId& record_id);
  // Adds the write of `request`, or merges that into it.
  PendingWrite& enter_queue(std::uint64_t queue_id, bool has_further_queue,
                            const PendingWrite& request, const StoredState& stored, TimePoint now);
  // For a write without its own tag, when it enters the queue or raises its ticket.
  void bound_earlier_tickets(std::uint64_t queue_id, PendingWrite& write,
                             const StoredState& stored);
  // Removes the writes that `is_finished` accepts, and keeps their arrivals.
  template <class Predicate>
  void finish_writes(std::uint64_t queue_id, Queue& queue, Predicate is_finished);
  void evict_writes(std::uint64_t queue_id, Queue& queue, std::size_t count);
  // It keeps the arrival only if `may_take_effect`.
  void remove_write(std::uint64_t queue_id, PendingWrite& write, bool may_take_effect);
  void end_failed_write(std::uint64_t queue_id, const HistoryQuery& query);
  // Merges the tickets of all writes but `record_id` into `proposal`.
  void add_other_tickets(std::uint64_t queue_id, const WriteId& record_id,
                         std::optional<TagProposal>& proposal) const;
  void add_queue_state(std::uint64_t queue_id, const PendingWrite& write, TimePoint now,
                       std::optional<QueueState>& state) const;
  static void add_earlier_tickets(const Queue& queue, const PendingWrite& write, TimePoint now,
                                  QueueState& state);
  void add_delays(std::uint64_t queue_id, const HistoryQuery& query, TimePoint now,
                  KeyHistory& delays) const;

  LruMap<std::uint64_t, Queue> queues_{kMaxQueueCount};
  // Direct-mapped. A queue's id includes the slot, so the owners of a key lose different entries.
  std::vector<History> histories_{kHistoryCount};
  std::uint64_t request_count_ = 0;
};

}  // namespace dodeca
