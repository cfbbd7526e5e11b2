#pragma once

#include "record/write_record.h"

namespace dodeca {

// Decides how long a proposer waits for the ballot of another. Only progress depends on it.
class BallotPacer {
 public:
  // `sync_duration` is that of a recent durable round, or 0.
  BallotPacer(TimePoint start_time, Duration sync_duration)
      : start_time_(start_time), queue_end_time_(start_time), sync_duration_(sync_duration) {}

  void record_sync_duration(Duration duration) {
    sync_duration_ = std::max(sync_duration_, duration);
  }
  // The oldest command wins among simultaneous ballots.
  std::uint64_t get_priority(TimePoint now) const { return (now - start_time_) / 1ms; }
  // Returns the bound of a random delay before the next read, or nothing if the running ballot has
  // stalled. `register_tag` is the highest tag of both registers. The bound grows with the time
  // since the command's last wait for a predecessor, unless it `is_urgent`.
  std::optional<Duration> compute_max_delay(const Tag& register_tag, Duration read_duration,
                                            bool is_urgent, TimePoint now);
  // Likewise, for a command that waits for `predecessor_count` writes that arrived earlier.
  Duration compute_max_queue_delay(int predecessor_count, TimePoint now);

 private:
  TimePoint start_time_;
  TimePoint queue_end_time_;
  Duration sync_duration_;
  Tag register_tag_;
  TimePoint register_change_time_;
};

}  // namespace dodeca
