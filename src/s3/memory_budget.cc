#include "s3/memory_budget.h"

namespace dodeca::s3 {
namespace {

Task<> acquire_permit(Semaphore& semaphore, std::size_t size,
                      std::optional<Semaphore::Permit>& permit, Notifier& acquired) {
  permit = co_await semaphore.acquire(size);
  acquired.notify_all();
}

}  // namespace

Task<Result<MemoryPool::Reservation>> MemoryPool::reserve(std::size_t size) {
  std::optional<Reservation> reservation = try_reserve(size);
  if (!reservation) {
    const TimePoint deadline = runtime_.get_time() + select_wait_timeout(size);
    Notifier acquired;
    TaskScope scope;
    scope.spawn(acquire_permit(semaphore_, size, reservation, acquired));
    const std::shared_ptr<int> token = waiter_token_;
    co_await acquired.wait_until(runtime_, deadline);
    queue_.granted_count += reservation.has_value();
  }
  if (reservation) co_return std::move(*reservation);
  overload_end_time_ = runtime_.get_time() + kWaitTimeout;
  co_return make_error(ErrorCode::kOverloaded, "the gateway has no free buffer of size={}", size);
}

// A request does not wait for a turn that would come after kWaitTimeout at the queue's rate so far.
// That rate counts at least one turnover of the pool, so a short stall predicts no long wait.
Duration MemoryPool::select_wait_timeout(std::size_t size) {
  const TimePoint now = runtime_.get_time();
  const std::int64_t waiter_count = waiter_token_.use_count() - 1;
  if (waiter_count == 0) queue_ = {now};
  queue_.requested_bytes += size;
  ++queue_.request_count;
  const double turnover_count = static_cast<double>(capacity_bytes_) * queue_.request_count /
                                std::max<std::size_t>(queue_.requested_bytes, 1);
  const double granted_count = std::max<double>(queue_.granted_count, turnover_count);
  const bool is_too_long = waiter_count * (now - queue_.start_time) > granted_count * kWaitTimeout;
  return is_too_long || now < overload_end_time_ ? kOverloadWaitTimeout : kWaitTimeout;
}

}  // namespace dodeca::s3
