#include "runtime/synchronization.h"

#include <gmock/gmock.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

using testing::ElementsAre;

class SynchronizationTest : public testing::Test {
 protected:
  Task<> record_future(Future<int> future) { values_.push_back(co_await future); }
  Task<> record_wait(TimePoint deadline) {
    values_.push_back(co_await notifier_.wait_until(process_, deadline));
  }
  // Holds the permit until the next notification.
  Task<> hold_permit(std::size_t count) {
    const Semaphore::Permit permit = co_await semaphore_.acquire(count);
    values_.push_back(count);
    co_await notifier_.wait();
  }
  void start_recording_timer(Timer& timer, Duration delay, int value) {
    process_.start_timer(timer, process_.get_time() + delay,
                         [this, value] { values_.push_back(value); });
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "process", make_host(1)};
  std::vector<int> values_;
  Notifier notifier_;
  Semaphore semaphore_{10};
  TaskScope scope_;
};

TEST_F(SynchronizationTest, TimersRunByDeadlineThenByStartOrder) {
  std::array<Timer, 5> timers;
  start_recording_timer(timers[0], 1s, -1);
  start_recording_timer(timers[1], 2s, 2);
  start_recording_timer(timers[2], 1s, 1);
  start_recording_timer(timers[0], 2s, 3);
  start_recording_timer(timers[3], 1s, -2);
  timers[3].cancel();
  start_recording_timer(*std::make_unique<Timer>(), 1s, -3);
  start_recording_timer(timers[4], 4s, -4);
  simulator_.run_for(3s);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3));
  EXPECT_TRUE(timers[4].is_pending());
}

TEST_F(SynchronizationTest, TimerCallbackMayDestroyItsTimer) {
  auto timer = std::make_unique<Timer>();
  process_.start_timer(*timer, process_.get_time(), [this, &timer, value = std::vector{7}] {
    timer.reset();
    values_ = value;
  });
  simulator_.run_for(1s);
  EXPECT_THAT(values_, ElementsAre(7));
}

TEST_F(SynchronizationTest, WaitUntilDistinguishesTimeoutFromNotification) {
  scope_.spawn(record_wait(process_.get_time() + 1s));
  scope_.spawn(record_wait(process_.get_time() + 3s));
  scope_.spawn(record_wait(kNoDeadline));
  TaskScope().spawn(record_wait(process_.get_time() + 1s));
  simulator_.run_for(2s);
  notifier_.notify_all();
  EXPECT_THAT(values_, ElementsAre(false));
  simulator_.run_for(2s);
  EXPECT_THAT(values_, ElementsAre(false, true, true));
}

TEST_F(SynchronizationTest, FutureDeliversEarlyAndLateValues) {
  const std::array<Future<int>, 4> futures;
  const auto record_value = [this](int value) { values_.push_back(value); };
  futures[0].set_value(0);
  scope_.spawn(record_future(futures[0]));
  futures[1].set_value(1);
  futures[1].set_callback(record_value);
  scope_.spawn(record_future(futures[3]));
  futures[3].set_value(3);
  futures[2].set_callback(record_value);
  futures[2].set_value(2);
  run_ready_tasks();
  EXPECT_THAT(values_, ElementsAre(0, 1, 2, 3));
}

TEST_F(SynchronizationTest, FutureToleratesCancelledConsumer) {
  const std::array<Future<int>, 2> futures;
  for (const Future<int>& future : futures) scope_.spawn(record_future(future));
  futures[0].set_value(1);
  scope_.cancel_all();
  futures[1].set_value(2);
  run_ready_tasks();
  EXPECT_TRUE(values_.empty());
}

TEST_F(SynchronizationTest, SemaphoreAdmitsInOrderAndClampsToCapacity) {
  for (const std::size_t count : {6, 25, 1}) scope_.spawn(hold_permit(count));
  EXPECT_FALSE(semaphore_.try_acquire(1));
  for (std::size_t admitted_count = 1; admitted_count <= 3; ++admitted_count) {
    EXPECT_EQ(values_.size(), admitted_count);
    notifier_.notify_all();
    run_ready_tasks();
  }
  EXPECT_THAT(values_, ElementsAre(6, 25, 1));
  EXPECT_TRUE(semaphore_.try_acquire(10));
}

TEST_F(SynchronizationTest, CancelledSemaphoreRequestUnblocksLaterRequests) {
  scope_.spawn(hold_permit(6));
  TaskScope cancelled;
  cancelled.spawn(hold_permit(5));
  scope_.spawn(hold_permit(4));
  cancelled.cancel_all();
  run_ready_tasks();
  EXPECT_THAT(values_, ElementsAre(6, 4));
}

TEST_F(SynchronizationTest, CancellationAfterGrantReturnsThePermit) {
  std::optional<Semaphore::Permit> permit = semaphore_.try_acquire(10);
  scope_.spawn(hold_permit(5));
  permit.reset();
  scope_.cancel_all();
  EXPECT_TRUE(semaphore_.try_acquire(10));
}

}  // namespace
}  // namespace dodeca
