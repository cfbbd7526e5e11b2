#include "rpc/congestion_window.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr Duration kHealthyDelay = 25ms;
// A later answer has waited in a queue, or for a retransmission.
constexpr Duration kLateDelay = 250ms;
// The window is stable when one exchange in three is late, so single slow peers do not shrink it.
constexpr int kLatePenalty = 2;
// How long an unanswered exchange occupies the window on a healthy network.
constexpr Duration kMinOccupancy = 100ms;
// A connection, its two handshakes and a call.
constexpr int kRoundTripCount = 4;
constexpr Duration kMaxDelay = 1250ms;

}  // namespace

CongestionWindow::Entry::~Entry() {
  window.running_count_ -= start_time && is_linked();
  unlink();
  window.start_exchanges();
}

Task<bool> CongestionWindow::run_exchange(Task<bool> exchange) {
  // What the network has carried for this process alone says nothing about the next fault.
  if (running_entries_.empty()) size_ = std::min(size_, kInitialSize);
  Entry entry(*this);
  waiting_entries_.push_back(entry);
  start_exchanges();
  while (!entry.start_time) co_await entry.started.wait();

  const std::uint64_t initial_reply_count = reply_count_;
  const bool is_answered = co_await exchange;
  const Duration duration = runtime_.get_time() - *entry.start_time;
  if (is_answered) {
    record_delay(duration);
  } else if (duration >= kLateDelay && reply_count_ == initial_reply_count) {
    shrink_window();
  }
  co_return is_answered;
}

void CongestionWindow::shrink_window() { size_ = std::max(size_ - kLatePenalty, kMinSize); }

void CongestionWindow::record_delay(Duration duration) {
  if (duration >= kLateDelay) {
    shrink_window();
  } else if (size_ < (waiting_entries_.empty() ? kInitialSize : kMaxSize)) {
    ++size_;
  }
  // The delay falls at once, and needs several samples to rise: one may be of a paused peer.
  delay_ = std::clamp<Duration>(duration - kHealthyDelay, 0s,
                                std::min(2 * delay_ + kMinOccupancy, kMaxDelay));
}

void CongestionWindow::record_reply(TimePoint send_time) {
  ++reply_count_;
  if (delay_ == 0s) return;
  delay_ = std::clamp<Duration>(runtime_.get_time() - send_time - kHealthyDelay, 0s, delay_);
  start_exchanges();
}

Duration CongestionWindow::get_delay_allowance() const { return kRoundTripCount * delay_; }

void CongestionWindow::start_exchanges() {
  const TimePoint now = runtime_.get_time();
  const Duration occupancy = kMinOccupancy + get_delay_allowance();
  while (!running_entries_.empty() && *running_entries_.front().start_time + occupancy <= now) {
    running_entries_.pop_front();
    --running_count_;
  }
  for (; !waiting_entries_.empty() && running_count_ < size_; ++running_count_) {
    Entry& entry = waiting_entries_.front();
    waiting_entries_.pop_front();
    running_entries_.push_back(entry);
    entry.start_time = now;
    entry.started.notify_all();
  }
  if (waiting_entries_.empty()) return timer_.cancel();
  runtime_.start_timer(timer_, *running_entries_.front().start_time + occupancy,
                       [this] { start_exchanges(); });
}

}  // namespace dodeca
