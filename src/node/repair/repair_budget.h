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
  // Waits for the bandwidth and the memory of a batch. Returns
  // kTimeout if the bandwidth is not available before `deadline`.
  Task<Result<RepairWindow::Reservation>> acquire_batch(RepairCause cause, const BlockBatch& batch,
                                                        TimePoint deadline);
  // A batch that a client waits for does not wait, but delays the others.
  RepairWindow::Reservation charge_urgent_batch(const BlockBatch& batch) {
    return short_batch_window_.charge_bytes(batch.count_bytes() * kDataSlotCount);
  }
  // Waits for the memory of the sources' blocks, which the reservation of a long batch omits.
  Task<RepairWindow::Reservation> acquire_decoding(const BlockBatch& batch);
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
  LateReplyTracker late_peers_;
  RepairWindow short_batch_window_;
  RepairWindow copy_window_;  // A copy can wait long for its source, and must delay no repair.
  // Separate from the short batches, which a barrier or a switch may be waiting for.
  RepairWindow long_batch_window_;
  RepairWindow decoding_window_;
  Semaphore queued_write_bytes_;
  bool has_lacked_space_ = false;
};

}  // namespace dodeca
