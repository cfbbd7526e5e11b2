#include "store/log/commit_pacer.h"

#include <algorithm>
#include <cmath>

namespace dodeca::store {
namespace {

// A write waits for the longest interval of 10 nodes, so the mean must be steady enough for the
// nodes of one disk to agree.
constexpr int kAveragedBatchCount = 48;
constexpr int kRecentBatchCount = 8;
constexpr double kMinQueuedFraction = 0.25;
// The best latency is forgotten over this many batches, in case the disk has become slower.
constexpr int kBestLatencyBatchCount = 1024;
// After this long without a batch, the mean says nothing about the disk's queue.
constexpr Duration kMaxSampleAge = 500ms;
// The interval per unit of a short queueing delay, and per request in the disk's queue.
constexpr int kGain = 8;
// Two rounds of this interval fit a write's latency goal. It is reached at kLongQueueingDelay, and
// exceeded only for a disk on which no interval would meet that goal.
constexpr Duration kLongInterval = 15ms;
constexpr Duration kLongQueueingDelay = 1500us;
constexpr int kIntervalPerLatency = 3;  // Of such a disk.

}  // namespace

void CommitPacer::record_batch(TimePoint start_time, Duration latency, std::size_t record_count) {
  if (start_time - last_end_time_ > kMaxSampleAge) averaged_count_ = 0;
  last_end_time_ = start_time + latency;
  // With this bound, a hard disk gets no interval: its own latency collects large enough batches.
  latency = std::clamp<Duration>(latency, 1us, kMaxInterval / kIntervalPerLatency);
  best_latency_ = std::min(latency, best_latency_ + best_latency_ / kBestLatencyBatchCount);
  // While the disk keeps up, the mean stays short, so that it follows a change at once.
  queued_fraction_ += ((latency > 2 * best_latency_) - queued_fraction_) / kRecentBatchCount;
  averaged_count_ =
      std::min(averaged_count_ + 1,
               queued_fraction_ < kMinQueuedFraction ? kRecentBatchCount / 2 : kAveragedBatchCount);
  mean_latency_ = std::chrono::duration_cast<Duration>(
      mean_latency_ * std::pow(latency / (1.0 * mean_latency_), 1.0 / averaged_count_));
  mean_record_count_ +=
      (static_cast<double>(record_count) - mean_record_count_) / kRecentBatchCount;
  interval_ = compute_interval();
}

Duration CommitPacer::compute_interval() const {
  const Duration queueing_delay = std::max(mean_latency_ - 2 * best_latency_, Duration());
  const double queue_length = mean_latency_ / (1.0 * best_latency_);
  // The square root halves the differences between the nodes.
  const double fraction = std::sqrt(queueing_delay / (1.0 * kLongQueueingDelay));
  const auto interval =
      std::min({kGain * queue_length * queueing_delay, kLongInterval * fraction,
                1.0 * std::max(kLongInterval, kIntervalPerLatency * mean_latency_)});
  // Waiting saves nothing if no second record arrives meanwhile, as with one sequential writer.
  return std::chrono::duration_cast<Duration>(interval *
                                              std::clamp(mean_record_count_ - 1, 0.0, 1.0));
}

}  // namespace dodeca::store
