#include "runtime/work_scheduler.h"

#include <gtest/gtest.h>

#include <map>

#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/loop_monitor.h"
#include "support/simulator.h"

namespace dodeca {
namespace {

using enum WorkClass;

constexpr std::uint64_t kSliceCost = WorkScheduler::kSliceCost;

class WorkSchedulerTest : public testing::Test {
 protected:
  Task<> run_steps(WorkClass work_class, std::uint64_t cost, int step_count) {
    for (int index = 0; index < step_count; ++index) {
      co_await scheduler_.wait_for_turn(work_class, cost);
      ++step_counts_[work_class];
    }
  }
  Task<> send_client_requests(Duration duration) {
    for (const TimePoint end_time = process_.get_time() + duration;
         process_.get_time() < end_time;) {
      scheduler_.record_client_request();
      co_await process_.sleep_for(10ms);
    }
  }

  Simulator simulator_{1};
  std::map<WorkClass, int> step_counts_;
  SimulatedProcess process_{simulator_, "node", 1};
  WorkScheduler& scheduler_ = process_.get_scheduler();
};

TEST_F(WorkSchedulerTest, PausesOnlyForClientsOnAContendedCpu) {
  const struct {
    const char* name;
    Duration cpu_delay;
    bool has_clients;
    Duration expected_pause;
  } cases[] = {
      {"no clients", 5ms, false, 0ms},
      {"idle CPU", kIdleCpuDelay, true, 0ms},
      {"busy CPU", kIdleCpuDelay + 100us, true, 13ms},
      {"saturated CPU", 5ms, true, WorkScheduler::kMaxPause},
  };
  for (const auto& [name, cpu_delay, has_clients, expected_pause] : cases) {
    process_.set_cpu_delay(cpu_delay);
    if (has_clients) scheduler_.record_client_request();
    EXPECT_EQ(scheduler_.get_pause(), expected_pause) << name;
  }
}

TEST_F(WorkSchedulerTest, ReturningNodePausesBrieflyBeforeItsFirstClient) {
  process_.set_cpu_delay(5ms);
  scheduler_.set_out_of_service(true);
  EXPECT_EQ(scheduler_.get_pause(), WorkScheduler::kMaxPauseOutOfService);
  simulator_.run_for(1s);
  scheduler_.set_out_of_service(true);
  EXPECT_EQ(scheduler_.get_pause(), 0ms);
}

TEST_F(WorkSchedulerTest, StartsOneSlicePerIteration) {
  for (int index = 0; index < 10; ++index) process_.spawn(run_steps(kRepair, kSliceCost / 4, 1));
  ASSERT_TRUE(simulator_.run_until([this] { return step_counts_[kRepair] > 0; }, 1s));
  EXPECT_EQ(step_counts_[kRepair], 4);
  simulator_.run_for(1us);
  EXPECT_EQ(step_counts_[kRepair], 10);
}

TEST_F(WorkSchedulerTest, SharesASaturatedCpuByWeightAndNeverDelaysUrgentWork) {
  process_.set_cpu_delay(5ms);
  process_.spawn(send_client_requests(1h));
  for (const WorkClass work_class : {kUrgent, kRepair, kMove, kMaintenance}) {
    process_.spawn(run_steps(work_class, kSliceCost, 10'000));
  }
  EXPECT_EQ(step_counts_[kUrgent], 10'000);
  simulator_.run_for(110 * WorkScheduler::kMaxPause);
  EXPECT_NEAR(step_counts_[kRepair], 80, 2);
  EXPECT_NEAR(step_counts_[kMove], 20, 1);
  EXPECT_NEAR(step_counts_[kMaintenance], 10, 1);
}

TEST_F(WorkSchedulerTest, IdleClassAccumulatesNoCredit) {
  process_.spawn(run_steps(kRepair, kSliceCost, 1000));
  simulator_.run_for(1ms);
  process_.set_cpu_delay(5ms);
  process_.spawn(send_client_requests(1h));
  process_.spawn(run_steps(kRepair, kSliceCost, 1000));
  process_.spawn(run_steps(kMaintenance, kSliceCost, 1000));
  simulator_.run_for(18 * WorkScheduler::kMaxPause);
  EXPECT_NEAR(step_counts_[kMaintenance], 2, 1);
}

TEST_F(WorkSchedulerTest, RunsAtFullSpeedAfterTheClientsHaveStopped) {
  process_.set_cpu_delay(5ms);
  process_.spawn(send_client_requests(1s));
  process_.spawn(run_steps(kMove, kSliceCost, 1000));
  simulator_.run_for(1s);
  EXPECT_LT(step_counts_[kMove], 25);
  simulator_.run_for(1100ms);
  EXPECT_EQ(step_counts_[kMove], 1000);
}

TEST_F(WorkSchedulerTest, SkipsACancelledStepAndAcceptsAnUnknownClass) {
  TaskScope scope;
  scope.spawn(run_steps(kRepair, kSliceCost, 1));
  process_.spawn(run_steps(WorkClass{200}, 0, 1));
  scope.cancel_all();
  simulator_.run_for(1ms);
  EXPECT_EQ(step_counts_, (std::map<WorkClass, int>{{WorkClass{200}, 1}}));
}

Task<> run_one_iteration(Runtime& runtime, std::function<void()> step) {
  co_await runtime.yield_to_event_loop();
  step();
}

// Computes for 50 ms.
void consume_cpu_time() {
  for (const std::clock_t start = std::clock(); std::clock() - start < CLOCKS_PER_SEC / 20;) {
  }
}

TEST(LinuxLoopMonitorTest, CountsALongComputationButNotALongWait) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  const std::uint64_t stall_count = LoopMonitor::get_stalls().count;
  consume_cpu_time();  // Outside the event loop.
  runtime->run_task(run_one_iteration(*runtime, [] { usleep(50'000); }));
  EXPECT_EQ(LoopMonitor::get_stalls().count, stall_count);
  runtime->run_task(run_one_iteration(*runtime, consume_cpu_time));
  EXPECT_EQ(LoopMonitor::get_stalls().count, stall_count + 1);
  EXPECT_GT(LoopMonitor::get_stalls().max_cpu_time, 25ms);
}

}  // namespace
}  // namespace dodeca
