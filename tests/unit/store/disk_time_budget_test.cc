#include "store/log/disk_time_budget.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca::store {
namespace {

using enum WorkClass;

constexpr Duration kStepDuration = 10ms;

class DiskTimeBudgetTest : public testing::Test {
 protected:
  Task<> run_turns(WorkClass work_class, Duration duration = kStepDuration) {
    while (true) {
      const auto turn = co_await budget_.acquire_turn(work_class);
      max_running_count_ = std::max(max_running_count_, ++running_count_);
      co_await process_.sleep_for(duration);
      --running_count_;
      used_times_[work_class] += duration;
    }
  }
  Task<> run_client_read(Duration duration) {
    const DiskTimeBudget::ClientRead read(budget_);
    co_await process_.sleep_for(duration);
  }
  void make_contended() { simulator_.run_task(process_, run_client_read(kStepDuration)); }
  void start_turns(WorkClass work_class, int task_count, Duration duration = kStepDuration) {
    for (int count = 0; count < task_count; ++count) tasks_.spawn(run_turns(work_class, duration));
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "node", 1};
  DiskTimeBudget budget_{process_};
  std::map<WorkClass, Duration> used_times_;
  int running_count_ = 0;
  int max_running_count_ = 0;
  TaskScope tasks_;
};

TEST_F(DiskTimeBudgetTest, ClassesShareTheTimeByWeightWhateverTheirTurnsLast) {
  make_contended();
  start_turns(kRepair, 2, 5ms);
  start_turns(kMove, 2, 40ms);
  start_turns(kMaintenance, 2, 20ms);
  simulator_.run_for(5500ms);
  EXPECT_NEAR(used_times_[kRepair] / 1ms, 4000, 100);
  EXPECT_NEAR(used_times_[kMove] / 1ms, 1000, 100);
  EXPECT_NEAR(used_times_[kMaintenance] / 1ms, 500, 100);
}

TEST_F(DiskTimeBudgetTest, TurnsOverlapOnlyWithoutContention) {
  make_contended();
  start_turns(kRepair, 8);
  simulator_.run_for(DiskTimeBudget::kContentionTimeout - 1s);
  EXPECT_EQ(max_running_count_, 1);
  simulator_.run_for(2s);
  EXPECT_EQ(max_running_count_, 4);
}

TEST_F(DiskTimeBudgetTest, SaturatingClientsLeaveAQuarterOfTheTime) {
  make_contended();
  tasks_.spawn(run_client_read(1h));
  start_turns(kRepair, 8);
  simulator_.run_for(4s);
  EXPECT_NEAR(used_times_[kRepair] / 1ms, 1000, 50);
}

TEST_F(DiskTimeBudgetTest, PauseEndsSoonAfterTheLastClientRead) {
  make_contended();
  start_turns(kRepair, 2);
  simulator_.run_for(1005ms);
  // The read lasts for 10 ms, and a further one is expected for 40 ms.
  tasks_.spawn(run_client_read(kStepDuration));
  simulator_.run_for(kStepDuration);
  const Duration used_time = used_times_[kRepair];
  simulator_.run_for(49ms);
  EXPECT_EQ(used_times_[kRepair], used_time);
  simulator_.run_for(2ms);
  EXPECT_EQ(used_times_[kRepair], used_time + kStepDuration);
}

TEST_F(DiskTimeBudgetTest, UrgentWorkNeverWaitsAndOtherWorkExpires) {
  make_contended();
  start_turns(kMove, 1, 1min);
  const TimePoint start_time = process_.get_time();
  EXPECT_TRUE(simulator_.run_task(process_, budget_.acquire_turn(kUrgent)));
  EXPECT_EQ(process_.get_time(), start_time);
  EXPECT_TRUE(
      has_error_code(simulator_.run_task(process_, budget_.acquire_turn(kRepair, start_time + 1s)),
                     ErrorCode::kOverloaded));
  EXPECT_EQ(process_.get_time(), start_time + 1s);
}

}  // namespace
}  // namespace dodeca::store
