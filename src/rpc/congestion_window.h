#pragma once

#include "runtime/synchronization.h"

namespace dodeca {

// The rule for the background traffic of one RpcClient, which keeps a slow network from causing
// more traffic (journal/congestion-window.md):
//  - The exchanges in flight are bounded. An exchange is a batch of calls to one peer, or an
//  attempt
//    to reconnect to it.
//  - The bound shrinks with each late exchange, and grows with each timely one.
//  - Timeouts grow with the measured delay, so that late work is not repeated.
//
// A dead peer is no sign of congestion. Its exchange leaves the window after the time that a live
// peer would have needed, and shrinks it only if no other peer has replied either.
class CongestionWindow {
 public:
  static constexpr int kMinSize = 4;
  static constexpr int kInitialSize = 16;
  static constexpr int kMaxSize = 256;

  explicit CongestionWindow(Runtime& runtime) : runtime_(runtime) {}

  // Starts `exchange` when the window has room, in the order of the calls. Its result, which is
  // returned, is whether the peer has answered. The window must outlive the task.
  Task<bool> run_exchange(Task<bool> exchange);

  // `duration` is the time that the network has needed for one round trip, or for a few.
  void record_delay(Duration duration);
  // Call this for every reply. Its handler may have waited, so it can only lower the delay.
  void record_reply(TimePoint send_time);
  // Returns what to add to a timeout. It is zero while round trips are fast.
  Duration get_delay_allowance() const;

 private:
  struct Entry : UnlinkingListHook {
    explicit Entry(CongestionWindow& owner) : window(owner) {}
    ~Entry();

    CongestionWindow& window;
    std::optional<TimePoint> start_time;
    Notifier started;
  };

  void shrink_window();
  void start_exchanges();

  Runtime& runtime_;
  int size_ = kInitialSize;
  int running_count_ = 0;
  UnlinkingList<Entry> running_entries_;  // By start_time.
  UnlinkingList<Entry> waiting_entries_;
  Duration delay_{};  // Beyond that of a healthy network.
  std::uint64_t reply_count_ = 0;
  Timer timer_;
};

}  // namespace dodeca
