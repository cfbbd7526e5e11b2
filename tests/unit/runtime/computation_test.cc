#include <gtest/gtest.h>

#include <future>

#include "runtime/linux/linux_runtime.h"

namespace dodeca {
namespace {

TEST(ComputationTest, TimersRunDuringAComputation) {
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
  std::promise<void> timer_expired;
  Timer timer;
  runtime->start_timer(timer, runtime->get_time() + 1ms, [&] { timer_expired.set_value(); });
  std::future<void> expiry = timer_expired.get_future();
  std::future_status status = std::future_status::deferred;
  runtime->run_task(runtime->run_computation([&] { status = expiry.wait_for(1min); }));
  EXPECT_EQ(status, std::future_status::ready);
}

}  // namespace
}  // namespace dodeca
