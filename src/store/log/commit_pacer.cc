#include "store/log/commit_pacer.h"

#include <algorithm>

namespace dodeca::store {
namespace {

constexpr int kAveragedBatchCount = 8;
// The best latency is forgotten over this many batches, in case the disk has become slower.
constexpr int kBestLatencyBatchCount = 1024;
// The interval per unit of queueing delay. It soon reaches the plateau, which a short burst of
// other writes does not leave.
constexpr int kGain = 6;
constexpr Duration kPlateauInterval = 10ms;
constexpr int kOverloadGain = 2;

}  // namespace

void CommitPacer::record_batch(Duration latency, std::size_t record_count) {
  // One stall must not dominate the average.
  latency = std::min(latency, kMaxInterval);
  best_latency_ = std::min(latency, best_latency_ + best_latency_ / kBestLatencyBatchCount);
  average_latency_ += (latency - average_latency_) / kAveragedBatchCount;
  average_record_count_ +=
      (static_cast<double>(record_count) - average_record_count_) / kAveragedBatchCount;
}

Duration CommitPacer::get_interval() const {
  const Duration queueing_delay = std::max(average_latency_ - 2 * best_latency_, Duration());
  const Duration interval =
      std::clamp(kOverloadGain * queueing_delay, std::min(kGain * queueing_delay, kPlateauInterval),
                 kMaxInterval);
  // Waiting saves nothing if no second record arrives meanwhile, as with one sequential writer.
  return std::chrono::duration_cast<Duration>(interval *
                                              std::clamp(average_record_count_ - 1, 0.0, 1.0));
}

}  // namespace dodeca::store
