#pragma once

#include <map>

#include "node/reconciliation/reply_queue.h"
#include "node/repair/repair_window.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {

// The calls that fetch the blocks of one batch. They adapt the window of the batch's reservation
// and find the slow peers. Those that are pending at the destruction stay charged to the window.
class RepairCalls {
 public:
  using Reply = std::pair<std::size_t, Result<GetPiecesResponse>>;

  // Each reply has up to `reply_bytes`.
  RepairCalls(const RepairWindow::Reservation& reservation, std::uint64_t reply_bytes)
      : window_(reservation.get_window()),
        reserved_bytes_(reservation.get_byte_count()),
        reply_bytes_(reply_bytes) {}
  RepairCalls(const RepairCalls&) = delete;
  RepairCalls& operator=(const RepairCalls&) = delete;
  ~RepairCalls();

  // Requires: no call with `label` is pending.
  void add_call(std::size_t label, NodeId node, const Future<Result<GetPiecesResponse>>& call);
  // Returns nothing at `deadline`, or if no call is pending.
  Task<std::optional<Reply>> receive_reply(TimePoint deadline = kNoDeadline);

  int get_pending_count() const { return pending_.replies.get_pending_count(); }
  // Returns how long the link makes a call take: the duration of this batch's last successful one,
  // or else twice the window's median.
  Duration get_expected_latency() const;

 private:
  struct Call {
    NodeId node{};
    TimePoint start_time;
    std::optional<LateReplyTracker::Deadline> missed_deadline;
  };
  struct PendingCalls {
    ReplyQueue<std::size_t, Result<GetPiecesResponse>> replies;
    std::map<std::size_t, Call> calls;
  };

  void report_late_calls();
  static void detect_late_call(RepairWindow& window, Call& call);
  static Call finish_call(RepairWindow& window, PendingCalls& pending, std::size_t label);
  static Task<> await_abandoned_calls(RepairWindow& window, PendingCalls pending,
                                      std::uint64_t reply_bytes);

  RepairWindow& window_;
  const std::uint64_t reserved_bytes_;
  const std::uint64_t reply_bytes_;
  const TimePoint start_time_ = window_.runtime_.get_time();
  std::optional<Duration> last_latency_;
  PendingCalls pending_;
};

}  // namespace dodeca
