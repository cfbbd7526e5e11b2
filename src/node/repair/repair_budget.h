#pragma once

#include "node/background/rate_limiter.h"
#include "node/repair/block_recovery.h"
#include "node/repair/repair_cause.h"

namespace dodeca {

// Returns the live bytes from which a disk counts as nearly full.
std::uint64_t get_shortage_threshold(const StoreUsage& usage);

// The bandwidth, memory, concurrency and disk space that the repairs of one node share.
class RepairBudget {
 public:
  explicit RepairBudget(Runtime& runtime);

  void set_rates(const HeartbeatResponse& response);
  std::uint64_t get_max_batch_bytes(RepairCause cause);
  // Returns the limit of the pages of incomplete writes that are repaired at once.
  Semaphore& get_page_semaphore(RepairCause cause, bool is_awaited_by_barrier);
  // Waits for the bandwidth and the memory of a batch. The permit holds the memory. Returns
  // kTimeout if the bandwidth is not available before `deadline`.
  Task<Result<Semaphore::Permit>> acquire_batch(RepairCause cause, const BlockBatch& batch,
                                                TimePoint deadline);
  // Waits for the memory of the sources' blocks, which the permit of a long batch omits.
  Task<Semaphore::Permit> acquire_decoding(const BlockBatch& batch);
  // Waits until the store's queue of background mutations has room for `byte_count`.
  Task<Semaphore::Permit> acquire_write(std::uint64_t byte_count) {
    return queued_write_bytes_.acquire(byte_count);
  }
  // Returns whether the disk is or was nearly full. The pieces of refused writes would then take
  // the space that deletions free.
  bool detect_space_shortage(const StoreUsage& usage);

 private:
  RateLimiter* find_limiter(RepairCause cause);

  RateLimiter move_limiter_;
  RateLimiter rebuild_limiter_;
  // Each cause has its own limit, so that a throttled one cannot block the others.
  std::array<Semaphore, 4> concurrent_pages_;
  Semaphore concurrent_barrier_pages_{128};
  Semaphore buffered_bytes_;
  Semaphore buffered_copy_bytes_;  // A copy can wait long for its source, and must delay no repair.
  // Separate from the short batches, which a barrier or a switch may be waiting for.
  Semaphore long_batch_bytes_;
  Semaphore decoding_bytes_;
  Semaphore queued_write_bytes_;
  bool has_lacked_space_ = false;
};

}  // namespace dodeca
