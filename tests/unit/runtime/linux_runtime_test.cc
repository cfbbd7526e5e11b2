#include "runtime/linux/linux_runtime.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "runtime/synchronization.h"

namespace dodeca {
namespace {

Task<int> await_future(Future<int> future) { co_return co_await future; }

TEST(LinuxRuntimeTest, SleepLastsAtLeastItsDuration) {
  const auto runtime = LinuxRuntime::create();
  const TimePoint start_time = runtime->get_time();
  runtime->run_task(runtime->sleep_for(20ms));
  EXPECT_GE(runtime->get_time() - start_time, 20ms);
}

TEST(LinuxRuntimeTest, RuntimesDrawDifferentRandomValues) {
  EXPECT_NE(LinuxRuntime::create()->generate_random(), LinuxRuntime::create()->generate_random());
}

TEST(LinuxRuntimeTest, RunsCallbacksOfAnotherThreadInOrder) {
  constexpr int kCallbackCount = 100'000;
  const auto runtime = LinuxRuntime::create();
  const Future<int> result;
  int ordered_count = 0;
  const std::jthread producer([&] {
    for (int index = 0; index < kCallbackCount; ++index) {
      runtime->post_callback([&, index] { ordered_count += index == ordered_count; });
    }
    runtime->post_callback([&] { result.set_value(ordered_count); });
  });
  EXPECT_EQ(runtime->run_task(await_future(result)), kCallbackCount);
}

[[noreturn]] void exit_on_signal(int signal_number) {
  const auto runtime = LinuxRuntime::create();
  Timer timer;
  runtime->start_timer(timer, runtime->get_time() + 10ms, [&] { std::raise(signal_number); });
  runtime->run_task(runtime->wait_for_termination_signal());
  std::_Exit(timer.is_pending() ? 1 : 0);
}

TEST(LinuxRuntimeDeathTest, TerminationSignalsCompleteTheWait) {
  EXPECT_EXIT(exit_on_signal(SIGTERM), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(exit_on_signal(SIGINT), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace dodeca
