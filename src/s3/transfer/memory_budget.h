#pragma once

#include <array>

#include "common/result.h"
#include "runtime/synchronization.h"

namespace dodeca::s3 {

// The batches that an ObjectWriter has in flight or is filling, with their parity.
inline constexpr std::uint64_t kUploadWindowSize = 8 << 20;

// Buffer space that requests reserve in the order of their arrival. It must outlive its
// reservations.
class MemoryPool {
 public:
  using Reservation = Semaphore::Permit;

  static constexpr Duration kWaitTimeout = 5s;
  // Applies for kWaitTimeout after a refusal, because the next request would wait in vain too.
  static constexpr Duration kOverloadWaitTimeout = 50ms;

  MemoryPool(Runtime& runtime, std::size_t capacity_bytes)
      : runtime_(runtime), semaphore_(capacity_bytes) {}

  static TimePoint compute_deadline(TimePoint now, TimePoint overload_end_time) {
    return now + (now < overload_end_time ? kOverloadWaitTimeout : kWaitTimeout);
  }

  std::optional<Reservation> try_reserve(std::size_t size) { return semaphore_.try_acquire(size); }
  // Returns kOverloaded after the wait timeout.
  Task<Result<Reservation>> reserve(std::size_t size);

 private:
  Runtime& runtime_;
  Semaphore semaphore_;
  TimePoint overload_end_time_ = TimePoint::min();
};

// Bounds the bytes that the running requests buffer. Small requests, downloads and the other large
// requests have separate pools, so that none of them can delay the others.
class MemoryBudget {
 public:
  using Reservation = MemoryPool::Reservation;

  static constexpr std::size_t kMaxSmallSize = 2 << 20;

  MemoryBudget(Runtime& runtime, std::size_t capacity_bytes)
      : read_pool_(runtime, capacity_bytes / 32),
        listing_pool_(runtime, capacity_bytes / 32),
        small_capacity_(capacity_bytes / 16 * 3),
        small_pool_(runtime, small_capacity_),
        large_capacity_(capacity_bytes / 32 * 11),
        large_pool_(runtime, large_capacity_),
        stripe_capacity_(compute_stripe_capacity(large_capacity_)),
        stripe_limit_(runtime, stripe_capacity_),
        block_pool_(runtime, capacity_bytes / 32),
        download_capacity_(capacity_bytes / 8 * 3),
        download_pool_(runtime, download_capacity_) {}

  Task<Result<Reservation>> reserve(std::size_t size) { return select_pool(size).reserve(size); }
  std::optional<Reservation> try_reserve(std::size_t size) {
    return select_pool(size).try_reserve(size);
  }
  // Whether `size` is reserved in the pool of the large requests.
  static bool is_large(std::size_t size) { return size > kMaxSmallSize; }
  // A read may use free space of the small requests, but never waits for them: a write keeps its
  // buffer for seconds while the cluster cannot write.
  Task<Result<Reservation>> reserve_for_read(std::size_t size) {
    return reserve_or_borrow(read_pool_, size);
  }
  Task<Result<Reservation>> reserve_for_listing(std::size_t size) {
    return reserve_or_borrow(listing_pool_, size);
  }
  std::optional<Reservation> try_reserve_for_listing(std::size_t size) {
    return try_reserve_or_borrow(listing_pool_, size);
  }
  // For a further concurrent deletion of a batch, which can last for seconds. It leaves the small
  // and the large requests about half of their pools.
  std::optional<Reservation> try_reserve_for_deletion();
  // A BlockReserver. It may use free space of the downloads and of the large requests, but leaves
  // them an eighth and about half of their pools.
  std::optional<Reservation> try_reserve_blocks(std::size_t size);
  // Reserves free space of the large requests for the stripe of an upload.
  std::optional<std::array<Reservation, 2>> try_reserve_stripe(std::size_t size);

 private:
  friend class BufferShare;
  friend class DownloadWindow;

  // Stripes leave the upload windows that fit into 3/8 of the pool, and one for a client's margin.
  static std::size_t compute_stripe_capacity(std::size_t pool_size) {
    const std::size_t window_count = pool_size / 8 * 3 / kUploadWindowSize + 1;
    return pool_size - std::min<std::size_t>(pool_size, window_count * kUploadWindowSize);
  }
  MemoryPool& select_pool(std::size_t size) { return is_large(size) ? large_pool_ : small_pool_; }
  std::optional<Reservation> try_reserve_or_borrow(MemoryPool& own_pool, std::size_t size);
  Task<Result<Reservation>> reserve_or_borrow(MemoryPool& own_pool, std::size_t size);

  MemoryPool read_pool_;
  MemoryPool listing_pool_;
  std::size_t small_capacity_;
  MemoryPool small_pool_;
  std::size_t small_claimed_size_ = 0;  // By all instances of BufferShare.
  std::size_t large_capacity_;
  MemoryPool large_pool_;
  std::size_t large_claimed_size_ = 0;
  std::size_t stripe_capacity_;
  MemoryPool stripe_limit_;  // Counts the part of `large_pool_` that stripes occupy.
  MemoryPool block_pool_;
  std::size_t download_capacity_;
  MemoryPool download_pool_;
  std::size_t download_bytes_ = 0;  // Reserved in `download_pool_`.
};

}  // namespace dodeca::s3
