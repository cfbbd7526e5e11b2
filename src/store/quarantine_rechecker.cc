#include "store/quarantine_rechecker.h"

#include "store/index/mutation_reads.h"

namespace dodeca::store {
namespace {

// Most blocks are repaired within this time, which spares the disk a second read of a bad sector.
constexpr Duration kFirstDelay = 2s;
constexpr std::size_t kMaxBlobCount = 16384;
// Bounds the memory and the duration of a stop.
constexpr std::size_t kMaxSuspendedBlobCount = 1 << 18;

}  // namespace

void QuarantineRechecker::schedule_blob(ShardId shard, const BlobId& blob, int attempt_count) {
  if (context_.files.get_format_version() < kFeatureVersion3 &&
      quarantined_blobs_.size() < kMaxSuspendedBlobCount)
    quarantined_blobs_.emplace(shard.group, blob);
  if (is_stopped_ || scheduled_blobs_.size() >= kMaxBlobCount) return;
  if (scheduled_blobs_.emplace(shard.group, blob).second)
    tasks_.spawn(recheck_blob(shard, blob, attempt_count));
}

void QuarantineRechecker::stop_rechecks() {
  is_stopped_ = true;
  tasks_.cancel_all();
}

Task<> QuarantineRechecker::suspend_quarantines() {
  if (context_.files.get_format_version() >= kFeatureVersion3) co_return;
  IndexTables& tables = context_.tables;
  const auto blobs = std::exchange(quarantined_blobs_, {});
  for (const auto& [group, blob] : blobs) {
    tables.trim_caches();
    const ExtentList extents = co_await tables.run_step([&] {
      return clip_stored_extents(tables.get_entry(group, blob).blob.extents, 0, UINT64_MAX);
    });
    for (const Extent& extent : extents) {
      if (!extent.is_quarantined()) continue;
      // In this order, no write-back has the change without its entry in the header.
      tables.index_header.suspended_quarantines.push_back(
          {group, blob, extent.toggle_quarantine()});
      co_await toggle_quarantine(group, blob, extent);
    }
  }
}

Task<> QuarantineRechecker::resume_quarantines() {
  std::vector<SuspendedQuarantine>& entries = context_.tables.index_header.suspended_quarantines;
  for (const auto& [group, blob, extent] : entries) {
    if (co_await toggle_quarantine(group, blob, extent)) quarantined_blobs_.emplace(group, blob);
  }
  entries = std::vector<SuspendedQuarantine>();
}

Task<bool> QuarantineRechecker::toggle_quarantine(GroupId group, BlobId blob, Extent extent) {
  co_await context_.tables.run_step([&] { load_blob(context_.tables, group, blob); });
  co_return !context_.failure.has_failed() &&
      context_.catalog.toggle_quarantine(group, blob, extent);
}

Task<> QuarantineRechecker::recheck_blob(ShardId shard, BlobId blob, int attempt_count) {
  IndexTables& tables = context_.tables;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    co_await context_.runtime.sleep_for(kFirstDelay * (1 << attempt));
    const Semaphore::Permit permit = co_await read_mutex_.acquire();
    tables.trim_caches();
    ExtentList extents = co_await tables.run_step([&] {
      return clip_extents(tables.get_entry(shard.group, blob).blob.extents, kQuarantineRowOffset,
                          UINT64_MAX);
    });
    if (extents.empty()) quarantined_blobs_.erase({shard.group, blob});
    if (extents.empty() || !tables.check_shard(shard)) break;
    std::ignore = co_await context_.read_extents(shard, blob, std::move(extents));
  }
  scheduled_blobs_.erase({shard.group, blob});
}

}  // namespace dodeca::store
