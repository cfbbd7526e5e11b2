#include "object/read/block_reservation.h"

namespace dodeca {
namespace {

// A reserver draws on several pools, so the first waiting read polls it.
constexpr Duration kPollInterval = 1ms;

}  // namespace

BlockMemory::WaitingRead::~WaitingRead() {
  if (!is_linked()) return;
  unlink();
  if (!memory.waiters.empty()) memory.waiters.front().became_first.notify_all();
}

bool BlockReservation::try_grow(std::size_t size) {
  return size <= size_ || (memory_->waiters.empty() && try_replace_permit(size));
}

bool BlockReservation::try_replace_permit(std::size_t size) {
  std::optional<Semaphore::Permit> permit = memory_->reserver(size);
  if (!permit) return false;
  permit_ = std::move(*permit);
  size_ = size;
  return true;
}

Task<Status> BlockReservation::wait_for_size(Runtime& runtime, std::size_t size,
                                             TimePoint deadline) {
  permit_ = {};
  size_ = 0;
  BlockMemory::WaitingRead waiter(*memory_);
  const auto is_first = [&] { return &memory_->waiters.front() == &waiter; };
  while (!is_first() || !try_replace_permit(size)) {
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the gateway has no free buffer for blocks of size={}", size);
    }
    co_await waiter.became_first.wait_until(
        runtime, is_first() ? runtime.get_time() + kPollInterval : deadline);
  }
  co_return {};
}

}  // namespace dodeca
