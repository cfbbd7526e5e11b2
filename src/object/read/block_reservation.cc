#include "object/read/block_reservation.h"

namespace dodeca {
namespace {

// A reserver draws on several pools, so a read cannot wait in the queue of one.
constexpr Duration kPollInterval = 20ms;

}  // namespace

bool BlockReservation::try_grow(std::size_t size) {
  if (size <= size_) return true;
  std::optional<Semaphore::Permit> permit = (*reserver_)(size);
  if (!permit) return false;
  permit_ = std::move(*permit);
  size_ = size;
  return true;
}

Task<Status> BlockReservation::wait_for_size(Runtime& runtime, std::size_t size,
                                             TimePoint deadline) {
  permit_ = {};
  size_ = 0;
  while (!try_grow(size)) {
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kOverloaded,
                           "the gateway has no free buffer for blocks of size={}", size);
    }
    co_await runtime.sleep_for(kPollInterval);
  }
  co_return {};
}

}  // namespace dodeca
