#pragma once

#include <ctime>
#include <string>

#include "common/time.h"

namespace dodeca {

// Prints `seed` and ends the process with status 1 once its thread has used `timeout` of CPU time.
class SeedWatchdog {
 public:
  SeedWatchdog(std::uint64_t seed, Duration timeout);
  SeedWatchdog(const SeedWatchdog&) = delete;
  SeedWatchdog& operator=(const SeedWatchdog&) = delete;
  ~SeedWatchdog() { timer_delete(timer_); }

 private:
  std::string message_;
  timer_t timer_{};
};

}  // namespace dodeca
