#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace dodeca::store {

// Delay-based control of the interval between small batches, for a disk that other nodes share.
// If each of them syncs as often as it can, the disk saturates and a record waits for two slow
// syncs. If they keep an interval, it waits for at most one interval and one fast sync.
// journal/group-commit.md has the measurements.
class CommitPacer {
 public:
  static constexpr Duration kMaxInterval = 16ms;

  // `record_count` excludes the records that nobody waits for.
  void record_batch(Duration latency, std::size_t record_count);
  // Returns the minimum time between the starts of two small batches.
  Duration get_interval() const;
  // Returns the minimum time between the end of a small batch that took `latency` and the next one.
  // Linux throttles the syncs of a disk once 192 are in flight, and continues to for as long as
  // that many wait. So nodes that commit without a pause keep a short stall from ever ending
  // (journal/writeback-throttling.md).
  Duration get_idle_time(Duration latency, bool polls_periodically) const;
  // Whether a batch of `size` bytes should become durable by a copy in the journal, instead of a
  // sync of its segment. `is_backlog` means that its records were too many to be paced.
  bool prefers_journal(std::uint64_t size, bool is_backlog) const;

 private:
  bool is_flash() const;
  bool is_congested() const { return get_interval() >= kMaxInterval / 2; }

  Duration best_latency_ = kMaxInterval;
  Duration average_latency_{};
  int averaged_count_ = 1;
  double queued_fraction_ = 0;  // Of the recent batches.
  double average_record_count_ = 1;
};

}  // namespace dodeca::store
