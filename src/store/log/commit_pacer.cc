#include "store/log/commit_pacer.h"

#include <algorithm>
#include <cmath>

namespace dodeca::store {
namespace {

// A write waits for the longest interval of 10 nodes, so the average must be steady enough for the
// nodes of one disk to agree.
constexpr int kAveragedBatchCount = 64;
constexpr int kRecentBatchCount = 8;
constexpr double kMinQueuedFraction = 0.25;
// The best latency is forgotten over this many batches, in case the disk has become slower.
constexpr int kBestLatencyBatchCount = 1024;
// The interval per unit of a short queueing delay.
constexpr int kGain = 8;
// The queueing delay at which the interval reaches kMaxInterval.
constexpr Duration kMaxQueueingDelay = 3ms;
// On a congested disk, the second copy of a larger paced batch costs more device time than the two
// further requests of a sync (journal/poll-coalescing.md). A backlog is always journaled: syncs
// would slow the commits that caused it (journal/mapped-journal.md).
constexpr std::uint64_t kMaxCongestedJournalBytes = 32 << 10;
// A disk whose best commit takes longer seeks, and is rarely shared.
constexpr Duration kMaxFlashLatency = 2ms;
// The idle time per unit of a commit's latency above kMaxFlashLatency.
constexpr int kIdleFactor = 2;

}  // namespace

void CommitPacer::record_batch(Duration latency, std::size_t record_count) {
  // One stall must not dominate the average.
  latency = std::min(latency, kMaxInterval);
  best_latency_ = std::min(latency, best_latency_ + best_latency_ / kBestLatencyBatchCount);
  // While the disk keeps up, the average stays short, so that it follows a change at once.
  queued_fraction_ += ((latency > 2 * best_latency_) - queued_fraction_) / kRecentBatchCount;
  averaged_count_ = queued_fraction_ < kMinQueuedFraction
                        ? kRecentBatchCount / 2
                        : std::min(averaged_count_ + 1, kAveragedBatchCount);
  average_latency_ += (latency - average_latency_) / averaged_count_;
  average_record_count_ +=
      (static_cast<double>(record_count) - average_record_count_) / kRecentBatchCount;
}

Duration CommitPacer::get_interval() const {
  const Duration queueing_delay = std::max(average_latency_ - 2 * best_latency_, Duration());
  // The square root halves the differences between the nodes.
  const double fraction = std::sqrt(std::min(1.0, queueing_delay / (1.0 * kMaxQueueingDelay)));
  const auto interval = std::min(kMaxInterval * fraction, 1.0 * kGain * queueing_delay);
  // Waiting saves nothing if no second record arrives meanwhile, as with one sequential writer.
  return std::chrono::duration_cast<Duration>(interval *
                                              std::clamp(average_record_count_ - 1, 0.0, 1.0));
}

Duration CommitPacer::get_idle_time(Duration latency, bool polls_periodically) const {
  if (!is_flash() || !(polls_periodically || is_congested())) return {};
  return std::clamp(kIdleFactor * (latency - kMaxFlashLatency), Duration(), kMaxInterval);
}

bool CommitPacer::prefers_journal(std::uint64_t size, bool is_backlog) const {
  return size <= kMaxCongestedJournalBytes || is_backlog || !is_congested();
}

bool CommitPacer::is_flash() const { return best_latency_ <= kMaxFlashLatency; }

}  // namespace dodeca::store
