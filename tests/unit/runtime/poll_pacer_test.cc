#include "runtime/linux/poll_pacer.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

struct Load {
  Duration cpu_delay;
  Duration run_time;
  std::uint64_t request_count = 0;
};

constexpr Load kSharedCpuLoad{200us, 80us, 8};

struct PacedLoop {
  // Every second poll has requests. Returns the interval afterwards.
  Duration run_load(const Load& load, Duration duration) {
    for (int count = 0; count < duration / 5ms; ++count) {
      now += 5ms;
      pacer.record_poll(count % 2 * load.request_count, now);
      pacer.update_interval(load.cpu_delay, load.run_time, now);
    }
    return pacer.get_interval();
  }

  PollPacer pacer{/*is_pinned=*/true};
  TimePoint now{1h};
};

TEST(PollPacerTest, DelaysPollsOnlyIfTheCpuIsSharedAndRequestsAccumulate) {
  const struct {
    const char* name;
    Load load;
    Duration expected_interval;
    Duration expected_interval_after_contention;
  } cases[] = {
      {"idle CPU", {40us, 20us, 8}, 0ms, 0ms},
      {"CPU that the interval has relieved", {60us, 80us, 8}, 0ms, 12ms},
      {"slightly contended CPU", {90us, 80us, 8}, 3ms, 12ms},
      {"CPU of many nodes", kSharedCpuLoad, 12ms, 12ms},
      {"major user of its CPU", {200us, 1ms, 50}, 0ms, 0ms},
      {"busy node on a shared CPU", {200us, 80us, 400}, 0ms, 0ms},
      {"one sequential client", {2ms, 80us, 1}, 0ms, 0ms},
  };
  for (const auto& [name, load, expected_interval, expected_interval_after_contention] : cases) {
    PacedLoop loop;
    EXPECT_EQ(loop.run_load(load, 3s), expected_interval) << name;
    loop.run_load(kSharedCpuLoad, 1s);
    EXPECT_EQ(loop.run_load(load, 3s), expected_interval_after_contention) << name;
  }
}

TEST(PollPacerTest, IdleLoopPollsAtOnce) {
  PacedLoop loop;
  ASSERT_EQ(loop.run_load(kSharedCpuLoad, 1s), PollPacer::kMaxInterval);
  EXPECT_EQ(loop.run_load({200us, 80us, 0}, 110ms), 0ms);
}

TEST(PollPacerTest, SequentialClientAfterABurstWaitsOnlyBriefly) {
  PacedLoop loop;
  ASSERT_EQ(loop.run_load(kSharedCpuLoad, 1s), PollPacer::kMaxInterval);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(loop.run_load({200us, 80us, 1}, 100ms), 0ms);
}

TEST(PollPacerTest, UnpinnedThreadKeepsNoIntervalWithoutContention) {
  PacedLoop loop{PollPacer(/*is_pinned=*/false)};
  ASSERT_EQ(loop.run_load(kSharedCpuLoad, 1s), PollPacer::kMaxInterval);
  EXPECT_EQ(loop.run_load({60us, 80us, 8}, 200ms), 0ms);
}

TEST(PollScheduleTest, FindsThePollsOnBothSidesOfTheOrigin) {
  const TimePoint origin(1h);
  const PollSchedule schedule{origin, 12ms};
  EXPECT_EQ(schedule.get_next_poll_time(origin), origin + 12ms);
  EXPECT_EQ(schedule.get_next_poll_time(origin - 13ms), origin - 12ms);
  EXPECT_EQ(schedule.round_to_poll_time(origin + 17ms), origin + 12ms);
  EXPECT_EQ(schedule.round_to_poll_time(origin + 19ms), origin + 24ms);
  EXPECT_EQ(PollSchedule().round_to_poll_time(origin + 1ms), origin + 1ms);
}

}  // namespace
}  // namespace dodeca
