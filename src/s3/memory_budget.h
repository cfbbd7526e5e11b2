#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca::s3 {

// Bounds the bytes that the running requests buffer. It must outlive its reservations.
class MemoryBudget {
 public:
  static constexpr Duration kWaitTimeout = 5s;

  using Reservation = Semaphore::Permit;

  MemoryBudget(Runtime& runtime, std::size_t capacity_bytes)
      : runtime_(runtime), semaphore_(capacity_bytes) {}

  std::optional<Reservation> try_reserve(std::size_t size) { return semaphore_.try_acquire(size); }
  // Admits requests in the order of their arrival. Returns kOverloaded after kWaitTimeout.
  Task<Result<Reservation>> reserve(std::size_t size);

 private:
  Runtime& runtime_;
  Semaphore semaphore_;
};

}  // namespace dodeca::s3
