#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca::s3 {

// Bounds the bytes that the running requests buffer. It must outlive its reservations. A quarter of
// the capacity is for small reservations, so that slow transfers cannot delay small requests.
class MemoryBudget {
 public:
  static constexpr Duration kWaitTimeout = 5s;

  using Reservation = Semaphore::Permit;

  MemoryBudget(Runtime& runtime, std::size_t capacity_bytes)
      : runtime_(runtime),
        small_pool_(capacity_bytes / 4),
        large_pool_(capacity_bytes - capacity_bytes / 4) {}

  std::optional<Reservation> try_reserve(std::size_t size) {
    return get_pool(size).try_acquire(size);
  }
  // Admits requests in the order of their arrival. Returns kOverloaded after kWaitTimeout.
  Task<Result<Reservation>> reserve(std::size_t size);

 private:
  static constexpr std::size_t kMaxSmallSize = 2 << 20;

  Semaphore& get_pool(std::size_t size) {
    return size <= kMaxSmallSize ? small_pool_ : large_pool_;
  }

  Runtime& runtime_;
  Semaphore small_pool_;
  Semaphore large_pool_;
};

}  // namespace dodeca::s3
