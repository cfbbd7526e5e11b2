#include "s3/abandonment/age_sample.h"

#include <gtest/gtest.h>

#include <utility>

namespace dodeca::s3 {
namespace {

TEST(AgeSampleTest, PauseAfterTheReadingOfTheAgeDoesNotShiftTheEvent) {
  const TimePoint event_time = TimePoint() + 1h;
  TimePoint now = event_time + 10ms;
  Duration pause = 1500ms;
  const auto get_age = [&] {
    const Duration age = now - event_time;
    now += std::exchange(pause, {});
    return age;
  };
  const AgeSample sample = sample_age(get_age, [&] { return now; });
  EXPECT_EQ(sample.time - sample.age, event_time);
}

}  // namespace
}  // namespace dodeca::s3
