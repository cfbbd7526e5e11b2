#pragma once

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca::s3 {

// Buffer space that requests reserve in the order of their arrival. It must outlive its
// reservations.
class MemoryPool {
 public:
  using Reservation = Semaphore::Permit;

  static constexpr Duration kWaitTimeout = 5s;
  // Applies if the queue is too long for kWaitTimeout, and for that time after a refusal.
  static constexpr Duration kOverloadWaitTimeout = 50ms;

  MemoryPool(Runtime& runtime, std::size_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes), semaphore_(capacity_bytes) {}

  std::optional<Reservation> try_reserve(std::size_t size) { return semaphore_.try_acquire(size); }
  // Returns kOverloaded after the wait timeout.
  Task<Result<Reservation>> reserve(std::size_t size);

 private:
  // Since the queue was last empty.
  struct QueueStatistics {
    TimePoint start_time;
    std::size_t request_count = 0;
    std::size_t requested_bytes = 0;
    std::size_t granted_count = 0;
  };

  // Counts a request of `size` bytes that joins the queue.
  Duration select_wait_timeout(std::size_t size);

  Runtime& runtime_;
  std::size_t capacity_bytes_;
  Semaphore semaphore_;
  // Each waiting request holds a copy, which also its cancellation releases.
  std::shared_ptr<int> waiter_token_ = std::make_shared<int>();
  QueueStatistics queue_;
  TimePoint overload_end_time_ = TimePoint::min();
};

// Bounds the bytes that the running requests buffer. Small requests, downloads and the other large
// requests have separate pools, so that none of them can delay the others.
class MemoryBudget {
 public:
  using Reservation = MemoryPool::Reservation;

  MemoryBudget(Runtime& runtime, std::size_t capacity_bytes)
      : small_pool_(runtime, capacity_bytes / 4),
        large_pool_(runtime, capacity_bytes / 8 * 3),
        download_capacity_(capacity_bytes / 8 * 3),
        download_pool_(runtime, download_capacity_) {}

  Task<Result<Reservation>> reserve(std::size_t size) {
    return (size <= kMaxSmallSize ? small_pool_ : large_pool_).reserve(size);
  }

 private:
  friend class DownloadWindow;
  static constexpr std::size_t kMaxSmallSize = 2 << 20;

  MemoryPool small_pool_;
  MemoryPool large_pool_;
  std::size_t download_capacity_;
  MemoryPool download_pool_;
  std::size_t download_bytes_ = 0;  // Reserved in `download_pool_`.
};

}  // namespace dodeca::s3
