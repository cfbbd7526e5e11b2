#pragma once

#include "cluster/backoff.h"
#include "cluster/group_route.h"
#include "cluster/hedge_policy.h"

namespace dodeca {

// What a response means for its round.
enum class ReplyOutcome {
  kAccepted,   // Counts toward the quorum.
  kRetry,      // Does not count, but a later one from this holder may.
  kExhausted,  // Does not count, and the holder is not asked again.
};

struct RoundOptions {
  int quorum_size = kReadQuorum;
  SlotSet eligible_slots = SlotSet::make_full();  // Those that can count.
  SlotSet accepted_slots;                         // Those that count before the round.
  SlotSet initial_slots;  // Asked at once, also if they are not needed or not eligible.
  bool includes_previous_holders = false;
  // If null, a request is overdue after `fixed_hedge_delay`, and hedges are not limited.
  HedgePolicy* hedge_policy = nullptr;
  Duration fixed_hedge_delay = kStalledDuration;
  TimePoint retry_deadline;  // Afterwards, the round only waits for its pending requests.
  // For writes: an owner that was up and completes other writes is asked again after kOverloaded or
  // kTimeout, also after `retry_deadline`. Its time for other retries begins with its response.
  // The round also waits for the end of a lease barrier that leaves out an owner which it needs.
  bool waits_for_busy_owners = false;
  // Replaces `quorum_size`: returns how many more slots must answer. `is_degraded` is set if a
  // holder that was asked has failed or is overdue.
  std::function<int(bool is_degraded)> get_missing_count;
};

// Collects a quorum of responses from the holders of one group under one changed_epoch. It keeps as
// many timely requests pending as responses are missing: a holder that fails or is overdue is
// replaced by the healthiest other one, or is asked again after a backoff. Requests that are
// pending at the end continue, and their replies only inform the LateReplyTracker.
class OwnerRound {
 public:
  // The references must outlive the round.
  OwnerRound(ClusterConnection& connection, const GroupRoute& route, RoundOptions options);
  OwnerRound(const OwnerRound&) = delete;
  OwnerRound& operator=(const OwnerRound&) = delete;
  ~OwnerRound() { self_->round = nullptr; }

  // send(HolderIndex) returns a Future<Result<Response>> or a PreparedCall, and `handle` is a
  // ReplyOutcome(HolderIndex, Response&). Returns kStaleEpoch only once the connection has a map
  // that supersedes the route.
  template <class Send, class Handle>
  Task<Status> run(Send& send, Handle& handle) {
    send_ = [&](HolderIndex holder, bool is_probe) {
      send(holder).set_callback([self = self_, &handle, holder, is_probe,
                                 node = route_.holders[holder].node](auto reply) {
        // A probe never counts, because a slow owner often has an outdated version.
        if (self->round == nullptr || is_probe) return self->record_ignored_reply(node);
        if (reply) {
          self->round->handle_outcome(holder, handle(holder, *reply));
        } else {
          self->round->handle_error(holder, std::move(reply.error()));
        }
      });
    };
    return run_until_quorum();
  }

 private:
  enum class Phase : std::uint8_t { kIdle, kPending, kFinished };

  // Shared with the callbacks of the requests.
  struct SharedState {
    void record_ignored_reply(NodeId node) const;

    OwnerRound* round = nullptr;  // Null after the end.
    ClusterConnection* connection = nullptr;
    LateReplyTracker::Deadline reply_deadline{};
  };

  struct HolderState {
    Phase phase = Phase::kFinished;
    bool has_failed = false;  // The last reply was an error.
    bool is_busy = false;     // That error was kOverloaded or kTimeout.
    bool was_up = false;      // In any map since the route was made.
    std::optional<TimePoint> first_send_time;
    std::optional<TimePoint> first_response_time;  // Of a response that did not count.
    TimePoint event_time;  // When the pending request was sent, or when the next one may be.
    Backoff backoff{2ms, 50ms};
  };

  // The eligible slots with a pending request. Each set includes the one before it.
  struct PendingSlots {
    SlotSet timely;
    SlotSet progressing;  // Overdue at worst, on a holder that is not stalled.
    SlotSet reachable;
    SlotSet all;
  };

  Task<Status> run_until_quorum();
  void avoid_slow_owners();
  void record_pending_requests(TimePoint start_time);
  void record_up_holders();
  void send_request(HolderIndex holder);
  void send_missing_requests();
  PendingSlots classify_pending_slots() const;
  int get_rank(HolderIndex holder, Duration silence) const;
  bool may_retry(HolderIndex holder, TimePoint now) const;
  bool is_viable(HolderIndex holder) const;
  SlotSet get_viable_slots() const;
  bool can_reach_quorum() const;
  bool may_reach_quorum_after_barrier() const;
  TimePoint get_wake_time() const;
  int get_missing_count(bool is_degraded) const;
  bool is_needed(HolderIndex holder, Phase phase) const;
  Duration get_unresponsive_duration(HolderIndex holder) const;
  Failure make_quorum_error() const;

  void handle_outcome(HolderIndex holder, ReplyOutcome outcome);
  void reject_reply(HolderIndex holder, bool should_retry);
  void handle_error(HolderIndex holder, Error error);
  Task<> fetch_newer_map(Address peer);

  ClusterConnection& connection_;
  Runtime& runtime_;
  const GroupRoute& route_;
  RoundOptions options_;
  Duration hedge_delay_;
  std::function<void(HolderIndex, bool is_probe)> send_;
  boost::container::small_vector<HolderState, kHolderCount> holders_;
  SlotSet slow_slots_;
  bool is_degraded_ = false;
  bool is_fenced_ = false;
  std::optional<Error> error_;  // The most informative one.
  Notifier changed_;
  std::shared_ptr<SharedState> self_ = std::make_shared<SharedState>(this, &connection_);
  TaskScope scope_;
};

template <class Send, class Handle>
Task<Status> run_owner_round(ClusterConnection& connection, const GroupRoute& route,
                             RoundOptions options, Send send, Handle handle) {
  OwnerRound round(connection, route, std::move(options));
  co_return co_await round.run(send, handle);
}

}  // namespace dodeca
