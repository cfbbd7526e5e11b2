#include "common/latency_histogram.h"

#include <numeric>

namespace dodeca {

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
  total_microseconds += other.total_microseconds;
}

std::uint64_t LatencyHistogram::count_samples() const {
  return std::reduce(counts.begin(), counts.end());
}

std::optional<Duration> LatencyHistogram::estimate_quantile(double fraction) const {
  double rank = fraction * count_samples();
  if (rank == 0) return std::nullopt;
  Duration lower_bound{};
  for (std::size_t index = 0; index < kBounds.size(); lower_bound = kBounds[index++]) {
    if (rank <= counts[index]) {
      return lower_bound +
             std::chrono::round<Duration>((kBounds[index] - lower_bound) * (rank / counts[index]));
    }
    rank -= counts[index];
  }
  return kBounds.back();
}

}  // namespace dodeca
