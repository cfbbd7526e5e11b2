#include "node/copies/copy_store.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

constexpr Duration kAdjustmentInterval = 250ms;
// No gateway waits longer.
constexpr Duration kReadTimeout = 500ms;
// An index has an entry of 16 bytes for each 8 KiB of its log.
constexpr std::uint64_t kLogBytesPerIndexByte = 512;

// Of the bytes that the pieces leave free.
constexpr std::uint64_t kSlowShareDivisor = 4;
// These are of the quota of the fast directory.
constexpr std::uint64_t kFastShareDivisor = 2;
constexpr std::uint64_t kMaxIndexShareDivisor = 64;
// Stays free for the store's reserve and its next writes. It also covers the indexes of the copies.
constexpr std::uint64_t kFastMarginDivisor = 6;

std::uint64_t subtract_or_zero(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

CopyStore::CopyStore(Runtime& runtime, Store& store, CopyStoreOptions options)
    : runtime_(runtime),
      store_(store),
      options_(std::move(options)),
      slow_log_(runtime, {.directory = options_.data_directory,
                          .index_directory = options_.fast_directory,
                          .name = "slow-copies",
                          .index_size = std::min(
                              options_.capacity_bytes / kSlowShareDivisor / kLogBytesPerIndexByte,
                              options_.fast_capacity_bytes / kMaxIndexShareDivisor),
                          .time_budget = &store.get_slow_tier_time_budget()}),
      fast_log_(runtime, {.directory = options_.fast_directory,
                          .index_directory = options_.fast_directory,
                          .name = "fast-copies",
                          .index_size = options_.fast_capacity_bytes / kFastShareDivisor /
                                        kLogBytesPerIndexByte}) {
  tasks_.spawn(adjust_capacities());
}

Task<std::optional<StoredCopy>> CopyStore::read_copy(std::uint64_t key_hash, bool may_seek) {
  const TimePoint deadline = runtime_.get_time() + kReadTimeout;
  std::optional<CopyLog::Hit> hit = co_await fast_log_.read_copy(key_hash, deadline);
  bool enters_fast_log = hit && hit->is_due_for_eviction;
  if (!hit && may_seek) {
    hit = co_await slow_log_.read_copy(key_hash, deadline);
    if (hit) count_rare_path("home reads a copy from its hard disk");
    enters_fast_log = true;
  }
  if (!hit) co_return std::nullopt;
  if (enters_fast_log) fast_log_.append_copy(hit->stored);
  co_return std::move(hit->stored);
}

void CopyStore::write_copy(StoredCopy stored, bool is_first_home) {
  if (is_first_home && fast_log_.has_free_space()) {
    fast_log_.append_copy(stored);
  } else {
    fast_log_.erase_copy(stored.key_hash);
  }
  slow_log_.append_copy(std::move(stored));
}

void CopyStore::erase_copy(std::uint64_t key_hash) {
  fast_log_.erase_copy(key_hash);
  slow_log_.erase_copy(key_hash);
}

Task<> CopyStore::adjust_capacities() {
  while (true) {
    const std::uint64_t slow_free_bytes =
        (co_await options_.data_directory->get_free_bytes()).value_or(0);
    const std::uint64_t fast_free_bytes =
        (co_await options_.fast_directory->get_free_bytes()).value_or(0);
    const StoreUsage usage = store_.get_usage();
    const std::uint64_t reserve_bytes = usage.capacity_bytes - usage.writable_capacity_bytes;
    // The pieces on the flash need room on the hard disk too.
    const std::uint64_t slow_room =
        std::min(subtract_or_zero(options_.capacity_bytes, usage.used_bytes),
                 subtract_or_zero(slow_free_bytes + get_slow_bytes(), usage.fast_used_bytes));
    slow_log_.set_capacity(subtract_or_zero(slow_room, reserve_bytes) / kSlowShareDivisor);

    const std::uint64_t fast_quota = options_.fast_capacity_bytes;
    const std::uint64_t fast_room =
        std::min(subtract_or_zero(fast_quota, usage.fast_used_bytes),
                 subtract_or_zero(fast_free_bytes + get_fast_bytes(), usage.index_margin_bytes));
    const std::uint64_t max_fast_bytes = fast_quota / kFastShareDivisor;
    fast_log_.set_capacity(
        std::min(max_fast_bytes, subtract_or_zero(fast_room, fast_quota / kFastMarginDivisor)));
    *options_.reserved_fast_bytes = std::min(max_fast_bytes, get_slow_bytes());
    co_await runtime_.sleep_for(kAdjustmentInterval);
  }
}

}  // namespace dodeca
