#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kDeletionSize = 32 << 10;  // Its coroutines and its requests.

std::optional<MemoryPool::Reservation> try_reserve_above_margin(MemoryPool& pool, std::size_t size,
                                                                std::size_t margin_size) {
  const std::optional<MemoryPool::Reservation> margin = pool.try_reserve(margin_size);
  return margin ? pool.try_reserve(size) : std::nullopt;
}

Task<> acquire_permit(Semaphore& semaphore, std::size_t size,
                      std::optional<Semaphore::Permit>& permit, Notifier& acquired) {
  permit = co_await semaphore.acquire(size);
  acquired.notify_all();
}

}  // namespace

Task<Result<MemoryPool::Reservation>> MemoryPool::reserve(std::size_t size) {
  std::optional<Reservation> reservation = try_reserve(size);
  if (!reservation) {
    Notifier acquired;
    TaskScope scope;
    scope.spawn(acquire_permit(semaphore_, size, reservation, acquired));
    co_await acquired.wait_until(runtime_,
                                 compute_deadline(runtime_.get_time(), overload_end_time_));
  }
  if (reservation) co_return std::move(*reservation);
  overload_end_time_ = runtime_.get_time() + kWaitTimeout;
  co_return make_error(ErrorCode::kOverloaded, "the gateway has no free buffer of size={}", size);
}

std::optional<MemoryBudget::Reservation> MemoryBudget::try_reserve_or_borrow(MemoryPool& own_pool,
                                                                             std::size_t size) {
  if (auto reservation = own_pool.try_reserve(size)) return reservation;
  return small_pool_.try_reserve(size);
}

Task<Result<MemoryBudget::Reservation>> MemoryBudget::reserve_or_borrow(MemoryPool& own_pool,
                                                                        std::size_t size) {
  if (auto reservation = try_reserve_or_borrow(own_pool, size)) co_return std::move(*reservation);
  co_return co_await own_pool.reserve(size);
}

std::optional<MemoryBudget::Reservation> MemoryBudget::try_reserve_for_deletion() {
  if (auto reservation = try_reserve_above_margin(small_pool_, kDeletionSize, small_capacity_ / 2))
    return reservation;
  return try_reserve_above_margin(large_pool_, kDeletionSize, download_capacity_ / 2);
}

std::optional<MemoryBudget::Reservation> MemoryBudget::try_reserve_blocks(std::size_t size) {
  if (auto reservation = block_pool_.try_reserve(size)) return reservation;
  for (const auto& [pool, margin_size] : {std::pair(&download_pool_, download_capacity_ / 8),
                                          std::pair(&large_pool_, download_capacity_ / 2)}) {
    if (auto reservation = try_reserve_above_margin(*pool, size, margin_size)) return reservation;
  }
  return std::nullopt;
}

std::optional<std::array<MemoryBudget::Reservation, 2>> MemoryBudget::try_reserve_stripe(
    std::size_t size) {
  auto share = size <= stripe_capacity_ ? stripe_limit_.try_reserve(size) : std::nullopt;
  auto memory = share ? large_pool_.try_reserve(size) : std::nullopt;
  if (!memory) return std::nullopt;
  return std::array{std::move(*share), std::move(*memory)};
}

}  // namespace dodeca::s3
