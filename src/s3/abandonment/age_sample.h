#pragma once

#include "common/time.h"

namespace dodeca::s3 {

struct AgeSample {
  Duration age{};
  TimePoint time;  // At which `age` was valid, within kMaxAgeSampleDuration.
};

inline constexpr Duration kMaxAgeSampleDuration = 1ms;

// A pause of the process between the readings of an age and of the clock would shift the event
// that they date by the length of the pause. So such a sample is repeated.
AgeSample sample_age(auto get_age, auto get_time) {
  while (true) {
    const TimePoint start_time = get_time();
    const AgeSample sample{get_age(), get_time()};
    if (sample.time - start_time <= kMaxAgeSampleDuration) return sample;
  }
}

}  // namespace dodeca::s3
