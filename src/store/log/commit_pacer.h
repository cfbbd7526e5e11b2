#pragma once

#include <cstddef>

#include "common/time.h"

namespace dodeca::store {

// Delay-based control of the interval between small batches, for a disk that other nodes share.
// If each of them syncs as often as it can, the disk saturates and a record waits for two slow
// syncs. If they keep an interval, it waits for at most one interval and one fast sync.
// journal/commit-interval.md has the measurements.
class CommitPacer {
 public:
  static constexpr Duration kMaxInterval = 30ms;

  // `record_count` excludes the records that nobody waits for.
  void record_batch(TimePoint start_time, Duration latency, std::size_t record_count);
  // Returns the minimum time between the starts of two small batches.
  Duration get_interval() const { return interval_; }

 private:
  Duration compute_interval() const;

  TimePoint last_end_time_;
  Duration best_latency_ = kMaxInterval;
  Duration mean_latency_ = kMaxInterval;  // Geometric, so that one stall does not dominate it.
  int averaged_count_ = 0;
  double queued_fraction_ = 0;  // Of the recent batches.
  double mean_record_count_ = 1;
  Duration interval_{};
};

}  // namespace dodeca::store
