#include "runtime/task.h"

#include <gmock/gmock.h>

#include "runtime/synchronization.h"

namespace dodeca {
namespace {

using testing::ElementsAre;

Task<std::unique_ptr<int>> make_number(int value) { co_return std::make_unique<int>(value); }

Task<> sum_numbers(int count, std::int64_t& sum) {
  for (int value = 1; value <= count; ++value) sum += *co_await make_number(value);
}

// The use count of `token` shows whether the frames still exist.
Task<> wait_with_token(Notifier& notifier, std::shared_ptr<int> token, int depth = 0) {
  if (depth > 0) co_return co_await wait_with_token(notifier, token, depth - 1);
  co_await notifier.wait();
  ++*token;
}

Task<> join_and_mark(TaskScope& scope, bool& is_joined) {
  co_await scope.join_all();
  is_joined = true;
}

Task<> record_step(WaitListAwaiter awaiter, std::vector<int>& steps, int step, Notifier& next) {
  co_await awaiter;
  steps.push_back(step);
  next.notify_all();
}

TEST(TaskTest, StartsOnlyWhenAwaited) {
  std::int64_t sum = 0;
  Task<> task = sum_numbers(3, sum);
  EXPECT_EQ(sum, 0);
  TaskScope scope;
  scope.spawn(std::move(task));
  EXPECT_EQ(sum, 6);
  EXPECT_TRUE(scope.empty());
}

TEST(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  std::int64_t sum = 0;
  TaskScope().spawn(sum_numbers(1'000'000, sum));
  EXPECT_EQ(sum, 500'000'500'000);
}

TEST(TaskTest, CancellationDestroysNestedFramesThatAreWaitingOrReady) {
  for (const bool is_ready : {false, true}) {
    Notifier notifier;
    const auto token = std::make_shared<int>(0);
    TaskScope scope;
    scope.spawn(wait_with_token(notifier, token, 3));
    EXPECT_EQ(token.use_count(), 5);
    if (is_ready) notifier.notify_all();
    scope.cancel_all();
    notifier.notify_all();
    run_ready_tasks();
    EXPECT_EQ(token.use_count(), 1);
    EXPECT_EQ(*token, 0);
  }
}

TEST(TaskTest, JoinCompletesAfterCompletionOrCancellation) {
  for (const bool is_cancelled : {false, true}) {
    Notifier notifier;
    const auto token = std::make_shared<int>(0);
    bool is_joined = false;
    TaskScope workers;
    TaskScope joiner;
    workers.spawn(wait_with_token(notifier, token));
    workers.spawn(wait_with_token(notifier, token));
    joiner.spawn(join_and_mark(workers, is_joined));
    run_ready_tasks();
    EXPECT_FALSE(is_joined);
    is_cancelled ? workers.cancel_all() : notifier.notify_all();
    run_ready_tasks();
    EXPECT_TRUE(is_joined);
    EXPECT_EQ(*token, is_cancelled ? 0 : 2);
  }
}

TEST(TaskTest, DeferredTaskRunsAfterTasksThatBecomeReadyLater) {
  std::vector<int> steps;
  std::array<Notifier, 3> notifiers;
  TaskScope scope;
  scope.spawn(record_step(wait_for_ready_tasks(), steps, 3, notifiers[2]));
  scope.spawn(record_step(notifiers[0].wait(), steps, 1, notifiers[1]));
  scope.spawn(record_step(notifiers[1].wait(), steps, 2, notifiers[2]));
  TaskScope().spawn(record_step(wait_for_ready_tasks(), steps, 4, notifiers[2]));
  notifiers[0].notify_all();
  EXPECT_TRUE(steps.empty());
  run_ready_tasks();
  EXPECT_THAT(steps, ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace dodeca
