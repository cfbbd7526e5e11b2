#include "simulation/cluster/harness/seed_watchdog.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

// Virtual time never advances, so no timeout of the simulator ends this run.
void run_endless_events() {
  const SeedWatchdog watchdog(1234, 100ms);
  Simulator simulator(1234);
  std::function<void()> schedule_event = [&] { simulator.schedule_event(0s, schedule_event); };
  schedule_event();
  simulator.run_for(1s);
}

TEST(SeedWatchdogDeathTest, HangingSeedFailsAndNamesItself) {
  EXPECT_EXIT(run_endless_events(), testing::ExitedWithCode(1), "seed=1234: the run has not ended");
}

}  // namespace
}  // namespace dodeca
