#include "node/background/rate_limiter.h"

#include <algorithm>

namespace dodeca {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kMaxBurst = 500ms;
// Waiting at least this long releases several small requests at once, so that they share a sync.
constexpr Seconds kMinWait = 10ms;
constexpr Seconds kMaxWait = 1h;

Task<> notify_after(Task<> task, Notifier& finished) {
  co_await task;
  finished.notify_all();
}

}  // namespace

void RateLimiter::set_rate(std::optional<std::uint64_t> bytes_per_second) {
  if (bytes_per_second == bytes_per_second_) return;
  refill_balance();
  bytes_per_second_ = bytes_per_second;
  rate_changed_.notify_all();
}

Task<> RateLimiter::acquire_bytes(std::uint64_t byte_count) {
  const Semaphore::Permit permit = co_await queue_.acquire();
  for (refill_balance(); bytes_per_second_ == 0U || balance_bytes_ < 0; refill_balance()) {
    const Seconds wait =
        bytes_per_second_ == 0U ? kMaxWait : Seconds(-balance_bytes_ / *bytes_per_second_);
    co_await rate_changed_.wait_until(
        runtime_, refill_time_ + std::chrono::ceil<Duration>(std::clamp(wait, kMinWait, kMaxWait)));
  }
  charge_bytes(byte_count);
}

Task<bool> RateLimiter::acquire_bytes_before(std::uint64_t byte_count, TimePoint deadline) {
  if (runtime_.get_time() >= deadline) co_return false;
  Notifier finished;
  TaskScope acquisition;
  acquisition.spawn(notify_after(acquire_bytes(byte_count), finished));
  if (!acquisition.empty()) co_await finished.wait_until(runtime_, deadline);
  const bool is_acquired = acquisition.empty();
  co_return is_acquired;
}

std::optional<Duration> RateLimiter::reserve_bytes(std::uint64_t byte_count, Duration max_delay) {
  refill_balance();
  const Seconds delay(std::max(-balance_bytes_, 0.0) / *bytes_per_second_);
  if (delay > max_delay) return std::nullopt;
  balance_bytes_ -= byte_count;
  return std::chrono::ceil<Duration>(delay);
}

std::uint64_t RateLimiter::get_burst_bytes() const {
  return bytes_per_second_ ? static_cast<std::uint64_t>(kMaxBurst.count() * *bytes_per_second_)
                           : UINT64_MAX;
}

void RateLimiter::charge_bytes(std::uint64_t byte_count) {
  refill_balance();
  balance_bytes_ -= byte_count;
}

void RateLimiter::refill_balance() {
  const TimePoint now = runtime_.get_time();
  const Seconds elapsed = now - std::exchange(refill_time_, now);
  balance_bytes_ = bytes_per_second_
                       ? std::min(balance_bytes_ + elapsed.count() * *bytes_per_second_,
                                  kMaxBurst.count() * *bytes_per_second_)
                       : 0;
}

}  // namespace dodeca
