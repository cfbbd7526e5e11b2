#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace dodeca {

// Chooses the interval between two polls of the sockets, as interrupt moderation does. On a CPU
// that many processes share, a wake-up costs more than the requests that it serves, and delays the
// other processes. Each interval divides the next, so a change keeps the phase that the clients
// have learned. journal/poll-coalescing.md and journal/aligned-sends.md have the measurements.
class PollPacer {
 public:
  static constexpr Duration kMinInterval = 3ms;
  static constexpr Duration kMaxInterval = 12ms;

  // `is_pinned` is set if the thread may run on only one CPU.
  explicit PollPacer(bool is_pinned) : is_pinned_(is_pinned) {}

  void record_poll(std::uint64_t request_count, TimePoint now);
  // `cpu_delay` and `run_time` are the thread's mean times per wake-up, waiting for a CPU and
  // running on it.
  void update_interval(Duration cpu_delay, Duration run_time, TimePoint now);
  Duration get_interval() const { return interval_; }

 private:
  const bool is_pinned_;
  Duration interval_{};
  int single_request_poll_count_ = 0;
  double mean_request_count_ = 1;  // Of the polls that had any.
  Duration mean_gap_{};            // Between those polls.
  TimePoint request_time_;
  TimePoint change_time_;
  TimePoint contention_time_;  // When the present interval was last justified.
};

}  // namespace dodeca
