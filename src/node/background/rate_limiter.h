#pragma once

#include "runtime/synchronization.h"

namespace dodeca {

// A token bucket of bytes. A request larger than the balance leaves a debt for the next one.
class RateLimiter {
 public:
  // The initial rate is zero.
  explicit RateLimiter(Runtime& runtime) : runtime_(runtime), refill_time_(runtime.get_time()) {}

  // An empty rate is unlimited.
  void set_rate(std::optional<std::uint64_t> bytes_per_second);
  // Waits, in order of arrival, until the rate is positive and there is no debt.
  Task<> acquire_bytes(std::uint64_t byte_count);
  // The same, but returns false at `deadline`, without a charge.
  Task<bool> acquire_bytes_before(std::uint64_t byte_count, TimePoint deadline);
  // Counts the bytes and returns how long their transfer must wait, unless that would exceed
  // `max_delay`. Requires: the rate is positive and limited.
  std::optional<Duration> reserve_bytes(std::uint64_t byte_count, Duration max_delay);
  // Returns the most bytes that accumulate while nothing is acquired.
  std::uint64_t get_burst_bytes() const;
  // Counts bytes that must not wait.
  void charge_bytes(std::uint64_t byte_count);

 private:
  void refill_balance();

  Runtime& runtime_;
  std::optional<std::uint64_t> bytes_per_second_ = 0;
  double balance_bytes_ = 0;
  TimePoint refill_time_;
  Notifier rate_changed_;
  Semaphore queue_{1};
};

}  // namespace dodeca
