#include <gmock/gmock.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

Task<> count_seconds(Runtime& runtime, int& count) {
  while (true) {
    co_await runtime.sleep_for(1s);
    ++count;
  }
}

class SimulatedProcessTest : public testing::Test {
 protected:
  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "process", make_host(1)};
  int count_ = 0;
};

TEST_F(SimulatedProcessTest, RunsEventsAndTimersInTimeOrder) {
  process_.spawn(count_seconds(process_, count_));
  std::vector<int> observed_counts;
  for (const Duration delay : {2500ms, 500ms}) {
    simulator_.schedule_event(delay, [&] { observed_counts.push_back(count_); });
  }
  EXPECT_TRUE(simulator_.run_until([&] { return count_ == 3; }, 1min));
  EXPECT_EQ(simulator_.get_time(), TimePoint(3s));
  EXPECT_THAT(observed_counts, testing::ElementsAre(0, 2));
  EXPECT_FALSE(simulator_.run_until([&] { return count_ == 9; }, 1500ms));
  EXPECT_EQ(simulator_.get_time(), TimePoint(4500ms));
}

TEST_F(SimulatedProcessTest, PauseHoldsTimersWhileClockAdvances) {
  process_.spawn(count_seconds(process_, count_));
  const TimePoint start_time = process_.get_time();
  process_.pause();
  simulator_.run_for(30s);
  EXPECT_EQ(count_, 0);
  EXPECT_EQ(process_.get_time(), start_time + 30s);
  process_.resume();
  simulator_.run_for(0s);
  EXPECT_EQ(count_, 1);
}

TEST_F(SimulatedProcessTest, ClocksAreIndependent) {
  const SimulatedProcess other(simulator_, "other", make_host(2));
  const TimePoint start_time = process_.get_time();
  process_.shift_wall_clock(-1h);
  EXPECT_EQ(process_.get_wall_time() + 1h, other.get_wall_time());
  EXPECT_EQ(process_.get_time(), start_time);
  EXPECT_NE(other.get_time(), start_time);
}

TEST_F(SimulatedProcessTest, CrashCancelsTasksAndDestroysObjectsInReverseOrder) {
  std::vector<int> destroyed_indexes;
  for (const int index : {0, 1}) {
    process_.create_object<std::shared_ptr<void>>(
        nullptr, [&, index](void* /*pointer*/) { destroyed_indexes.push_back(index); });
  }
  process_.spawn(count_seconds(process_, count_));
  simulator_.schedule_event(1500ms, [&] { process_.crash(CrashMode::kKill); });
  simulator_.run_for(5s);
  EXPECT_EQ(count_, 1);
  EXPECT_THAT(destroyed_indexes, testing::ElementsAre(1, 0));
}

}  // namespace
}  // namespace dodeca
