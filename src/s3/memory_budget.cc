#include "s3/memory_budget.h"

namespace dodeca::s3 {
namespace {

Task<> acquire_permit(Semaphore& semaphore, std::size_t size,
                      std::optional<Semaphore::Permit>& permit, Notifier& acquired) {
  permit = co_await semaphore.acquire(size);
  acquired.notify_all();
}

}  // namespace

Task<Result<MemoryBudget::Reservation>> MemoryBudget::reserve(std::size_t size) {
  std::optional<Reservation> reservation = try_reserve(size);
  if (!reservation) {
    Notifier acquired;
    TaskScope scope;
    scope.spawn(acquire_permit(get_pool(size), size, reservation, acquired));
    co_await acquired.wait_until(runtime_, runtime_.get_time() + kWaitTimeout);
  }
  if (reservation) co_return std::move(*reservation);
  co_return make_error(ErrorCode::kOverloaded, "the gateway has no free buffer of size={}", size);
}

}  // namespace dodeca::s3
