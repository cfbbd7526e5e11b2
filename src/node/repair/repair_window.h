#pragma once

#include <boost/circular_buffer.hpp>

#include "cluster/late_reply_tracker.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Bounds the bytes that one kind of repair has in flight or in memory.
//
// The limit starts at half of the maximum, grows with each prompt batch, and halves after a
// timeout. A call that its batch has replaced or left behind stays charged as overdue until it
// ends, because its reply still uses the link. One batch is always admitted beside overdue calls.
// journal/repair-window.md has the measurements.
class RepairWindow {
 public:
  // A batch that takes longer counts as a timeout. A source refuses reads that wait this long.
  static constexpr Duration kMaxBatchDuration = 4s;

  // Returns its bytes to the window when it is destroyed. The window must outlive it.
  class [[nodiscard]] Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&& other) noexcept { *this = std::move(other); }
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation();

    RepairWindow& get_window() const { return *window_; }
    std::uint64_t get_byte_count() const { return byte_count_; }
    void set_overdue(bool is_overdue);

   private:
    friend class RepairWindow;
    Reservation(RepairWindow& window, std::uint64_t byte_count, bool is_overdue);

    RepairWindow* window_ = nullptr;
    std::uint64_t byte_count_ = 0;
    bool is_overdue_ = false;
  };

  RepairWindow(Runtime& runtime, LateReplyTracker& late_peers, std::uint64_t max_bytes)
      : runtime_(runtime), late_peers_(late_peers), max_bytes_(max_bytes) {}

  // Admits batches in order. The replacement of an overdue call precedes new batches. After
  // a prompt batch, which shows that the peer and not the link is slow, only the maximum bounds it.
  Task<Reservation> acquire_bytes(std::uint64_t byte_count, bool is_replacement = false);
  // Charges bytes without waiting, as overdue ones. They delay the next batches.
  Reservation charge_bytes(std::uint64_t byte_count) { return {*this, byte_count, true}; }

  // Adapts the limit to a batch that began at `start_time` and ends now.
  void record_batch(TimePoint start_time, std::uint64_t received_bytes);
  // Halves the limit, unless it has been halved since `start_time`.
  void record_timeout(TimePoint start_time);

  std::uint64_t get_limit() const { return limit_bytes_; }
  // Returns the median duration of the recent successful calls, or 0.
  Duration get_median_latency() const;
  // Returns whether a call that began after `time` has succeeded.
  bool has_reply_to_later_call(TimePoint time) const { return last_answered_call_time_ > time; }
  NodeId get_last_answering_node() const { return last_answering_node_; }
  int get_pending_call_count(NodeId node) const;
  // Returns whether `node` has recently taken several times as long for a call as its peers.
  bool is_slow(NodeId node) const { return late_peers_.is_slow(node, runtime_.get_time()); }

 private:
  friend class RepairCalls;

  struct Request : UnlinkingListHook {
    ~Request();

    RepairWindow* window = nullptr;
    std::uint64_t byte_count = 0;
    bool is_replacement = false;
    Reservation reservation;
    Notifier granted;
  };

  std::uint64_t get_initial_limit() const { return max_bytes_ / 2; }
  std::uint64_t& get_charged_bytes(bool is_overdue) {
    return is_overdue ? overdue_bytes_ : active_bytes_;
  }
  bool has_room(const Request& request) const;
  void grant_requests();

  Runtime& runtime_;
  LateReplyTracker& late_peers_;
  const std::uint64_t max_bytes_;
  std::uint64_t limit_bytes_ = get_initial_limit();
  std::uint64_t active_bytes_ = 0;
  std::uint64_t overdue_bytes_ = 0;
  bool has_prompt_batch_ = false;  // Since decrease_time_.
  TimePoint decrease_time_ = TimePoint::min();
  TimePoint last_batch_time_ = runtime_.get_time();
  TimePoint last_answered_call_time_ = TimePoint::min();
  NodeId last_answering_node_ = kNoNode;
  boost::circular_buffer<Duration> latencies_{15};
  std::vector<int> pending_call_counts_;  // By node id.
  UnlinkingList<Request> requests_;
  TaskScope abandoned_calls_;
};

}  // namespace dodeca
