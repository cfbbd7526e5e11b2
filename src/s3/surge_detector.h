#pragma once

#include <cstddef>

#include "common/time.h"

namespace dodeca::s3 {

// Tells a rise of the demand from a stall of the service, within a few tenths of a second. Both
// make a queue grow, but only in a surge do requests arrive much faster than they have recently
// completed at best. It performs no I/O.
class SurgeDetector {
 public:
  void record_arrival(TimePoint now);
  void record_completion(Duration latency, TimePoint now);

  bool is_surging() const;
  // The recent maximum of the completions per second.
  double get_peak_rate() const;

 private:
  struct Interval {
    TimePoint start_time;
    std::size_t arrival_count = 0;
    std::size_t completion_count = 0;
    std::size_t surge_completion_count = 0;  // Of requests that arrived since surge_time_.
  };

  void finish_due_interval(TimePoint now);

  Interval interval_;
  double peak_completion_count_ = 0;  // In one interval.
  TimePoint surge_time_;              // Since then, each interval had an excess of arrivals.
  int saturated_interval_count_ = 0;  // Those of them in which requests of the surge completed.
};

}  // namespace dodeca::s3
