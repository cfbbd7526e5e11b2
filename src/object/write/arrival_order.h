#pragma once

#include "cluster/group_route.h"
#include "object/requester.h"
#include "object/write/queue_summary.h"

namespace dodeca {

// The ticket of one request in the queue of its key. It keeps the write from undoing one that
// arrived later, and an ordered one from being undone by an earlier one. A request that stages
// several records, one after the other, uses one ArrivalOrder. See docs/protocol/write.md.
class ArrivalOrder {
 public:
  enum class Position : std::uint8_t {
    kLatest,  // It undoes no later write.
    // The write may count as overwritten by a later unconditional one, and must not be committed.
    kOverwritten,
  };
  // What an ordered write would do if Paxos chose it now.
  struct OrderedEffect {
    bool keeps_tags = false;  // It undoes no tag revision.
  };

  // `requester` may be null. The write then waits for no other, and has a ticket only if it has its
  // own tag. Only the flags of `entry` that describe the write are used.
  ArrivalOrder(ClusterConnection& connection, Requester* requester, QueueEntry entry)
      : connection_(connection), requester_(requester), entry_(entry) {}

  Requester* get_requester() const { return requester_; }

  // For an ordered write that must read before its stage. From feature version 5, it fixes the
  // ticket, so that no later write passes meanwhile. It waits for those that replace the head.
  Task<Status> take_ticket(ObjectKey key);
  // The write counts as running during `step`, which must not stage or commit its record.
  template <class T>
  Task<T> run_in_queue(Task<T> step) {
    TaskScope scope;
    scope.spawn(keep_running());
    co_return co_await std::move(step);
  }

  // Adds the ticket to `stage`. That is `proposal` until fix_ticket has been called.
  void prepare_stage(const GroupRoute& route, const TagProposal& proposal, TimePoint arrival_time,
                     PutWriteRequest& stage);
  void add_stage_response(SlotIndex slot, const PutWriteResponse& response);
  // The first call raises the ticket to `tag`, which is above all that the stage has found. If it
  // returns true, run_query must follow.
  bool fix_ticket(const Tag& tag);
  // States the ticket to a write quorum.
  Task<Status> run_query() { return send_query(/*updates_summary=*/true); }

  // Returns whether the last stage or query lets an unconditional write commit now.
  bool may_commit() const { return !is_queued() || (is_summary_recent() && has_turn()); }

  // The next two return kSuperseded if the write would undo a later one. Requires: it is staged.

  // For an unconditional write, unless may_commit. Waits for the ordered predecessors.
  Task<Result<Position>> find_position(bool is_cancellable);
  // For an ordered write, after it has read `base_tag`. Returns the number of writes for which it
  // must wait before it reads again. It must repeat the call within kRunningWriteTimeout.
  Task<Result<int>> count_predecessors(OrderedEffect effect, Tag base_tag);
  // For an ordered write that has no base. It is not judged as late.
  Task<Status> wait_for_predecessors();

  // Lets the later writes of the key go on, for a request that commits nothing. It does not wait.
  // Without `may_take_effect`, it also does not count as an arrival.
  void leave_queue(bool may_take_effect);

 private:
  bool has_ticket() const;
  bool is_queued() const { return requester_ != nullptr && has_ticket(); }
  bool is_queued_by_ticket() const;
  TimePoint get_min_arrival_time() const;
  bool is_summary_recent() const;
  bool has_turn() const;
  HistoryQuery make_query() const;
  Task<Status> send_query(bool updates_summary);
  Task<> keep_running();
  // Repeats run_query while its result may be an effect of its own delay.
  Task<Status> update_summary();
  Task<> wait_for_next_poll(TimePoint start_time);
  // Returns whether the write must read the key again.
  Task<Result<bool>> overtake_stalled_writes(Tag base_tag);

  ClusterConnection& connection_;
  Requester* requester_;
  QueueEntry entry_;
  bool is_ticket_fixed_ = false;
  bool keeps_tags_ = false;
  bool has_overtaken_ = false;    // A query has found a stalled predecessor.
  EarlierWrites decided_writes_;  // Have taken effect, or never do.
  // Of the last stage.
  std::optional<ObjectKey> key_;
  WriteId record_id_;
  TimePoint arrival_time_;
  QueueSummary summary_{connection_};
};

}  // namespace dodeca
