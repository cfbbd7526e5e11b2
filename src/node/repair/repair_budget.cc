#include "node/repair/repair_budget.h"

namespace dodeca {
namespace {

constexpr std::size_t kConcurrentPageCount = 16;
constexpr std::size_t kMaxBufferedBytes = 16 << 20;
// One batch is read while the one before is written.
constexpr std::size_t kMaxCopyBytes = 24 << 20;
// A refill at the speed of a hard disk needs three quarters of the time of all 11 sources.
constexpr std::size_t kMaxLongBatchBytes = 64 << 20;
// Two of the longest batches.
constexpr std::size_t kMaxDecodingBytes = 132 << 20;
// The store refuses background mutations beyond 16 MiB.
constexpr std::size_t kMaxQueuedWriteBytes = 12 << 20;
constexpr std::uint64_t kMaxBatchBytes = kMaxRowsPerFetch * kMaxBlockSize;
// What a range counts toward kMaxBufferedBytes besides its blocks.
constexpr std::uint64_t kRangeOverheadBytes = 12 << 10;
// Leases wait for a catch-up, and a node that lacks CPU time completes few round trips. So each
// must carry about 1,000 small pieces instead of 160.
constexpr std::uint64_t kCatchUpRangeOverheadBytes = kRangeOverheadBytes / 8;

}  // namespace

std::uint64_t get_shortage_threshold(const StoreUsage& usage) {
  return usage.writable_capacity_bytes / 8 * 7;
}

RepairBudget::RepairBudget(Runtime& runtime)
    : move_limiter_(runtime),
      rebuild_limiter_(runtime),
      concurrent_pages_{Semaphore(kConcurrentPageCount), Semaphore(kConcurrentPageCount),
                        Semaphore(kConcurrentPageCount), Semaphore(kConcurrentPageCount)},
      short_batch_window_(runtime, late_peers_, kMaxBufferedBytes),
      copy_window_(runtime, late_peers_, kMaxCopyBytes),
      long_batch_window_(runtime, late_peers_, kMaxLongBatchBytes),
      decoding_window_(runtime, late_peers_, kMaxDecodingBytes),
      queued_write_bytes_(kMaxQueuedWriteBytes) {}

void RepairBudget::set_rates(const HeartbeatResponse& response) {
  move_limiter_.set_rate(response.move_bytes_per_second);
  rebuild_limiter_.set_rate(response.rebuild_bytes_per_second);
}

std::uint64_t RepairBudget::get_max_batch_bytes(RepairCause cause) {
  const RateLimiter* limiter = find_limiter(cause);
  return limiter != nullptr ? std::min(kMaxBatchBytes, limiter->get_burst_bytes()) : kMaxBatchBytes;
}

Semaphore& RepairBudget::get_page_semaphore(RepairCause cause, bool is_awaited_by_barrier) {
  return is_awaited_by_barrier ? concurrent_barrier_pages_
                               : concurrent_pages_.at(to_integer(cause));
}

Task<Result<RepairWindow::Reservation>> RepairBudget::acquire_batch(RepairCause cause,
                                                                    const BlockBatch& batch,
                                                                    TimePoint deadline) {
  const std::uint64_t byte_count = batch.count_bytes();
  if (RateLimiter* limiter = find_limiter(cause);
      limiter != nullptr && !co_await limiter->acquire_bytes_before(byte_count, deadline)) {
    co_return make_error(ErrorCode::kTimeout, "the throttle has no room for byte_count={}",
                         byte_count);
  }
  // The slot is unavailable until the remainder has arrived, so it is charged without waiting.
  if (cause == RepairCause::kMoveRemainder) move_limiter_.charge_bytes(byte_count);
  const std::uint64_t cost = byte_count + batch.ranges.size() * (cause == RepairCause::kCatchUp
                                                                     ? kCatchUpRangeOverheadBytes
                                                                     : kRangeOverheadBytes);
  if (cause == RepairCause::kMoveCopy) co_return co_await copy_window_.acquire_bytes(cost);
  co_return co_await (is_long_batch(batch)
                          ? long_batch_window_.acquire_bytes(cost)
                          : short_batch_window_.acquire_bytes(cost * kDataSlotCount));
}

Task<RepairWindow::Reservation> RepairBudget::acquire_decoding(const BlockBatch& batch) {
  return decoding_window_.acquire_bytes(
      (batch.count_bytes() + batch.ranges.size() * kRangeOverheadBytes) * kDataSlotCount);
}

bool RepairBudget::detect_space_shortage(const StoreUsage& usage) {
  has_lacked_space_ |= usage.is_full || usage.get_live_bytes() >= get_shortage_threshold(usage);
  return has_lacked_space_;
}

RateLimiter* RepairBudget::find_limiter(RepairCause cause) {
  if (cause == RepairCause::kMoveCopy) return &move_limiter_;
  return cause == RepairCause::kRebuild ? &rebuild_limiter_ : nullptr;
}

}  // namespace dodeca
