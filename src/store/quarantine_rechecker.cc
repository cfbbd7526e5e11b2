#include "store/quarantine_rechecker.h"

#include "store/index/mutation_reads.h"

namespace dodeca::store {
namespace {

// Most blocks are repaired within this time, which spares the disk a second read of a bad sector.
constexpr Duration kFirstDelay = 2s;
constexpr std::size_t kMaxBlobCount = 16384;

}  // namespace

void QuarantineRechecker::schedule_blob(ShardId shard, const BlobId& blob, int attempt_count) {
  if (is_stopped_ || scheduled_blobs_.size() >= kMaxBlobCount) return;
  if (scheduled_blobs_.emplace(shard.group, blob).second)
    tasks_.spawn(recheck_blob(shard, blob, attempt_count));
}

void QuarantineRechecker::stop_rechecks() {
  is_stopped_ = true;
  tasks_.cancel_all();
}

Task<> QuarantineRechecker::recheck_blob(ShardId shard, BlobId blob, int attempt_count) {
  IndexTables& tables = context_.tables;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    co_await context_.runtime.sleep_for(kFirstDelay * (1 << attempt));
    const Semaphore::Permit permit = co_await read_mutex_.acquire();
    tables.trim_caches();
    ExtentList extents = co_await tables.run_step([&] {
      return clip_extents(tables.get_entry(shard.group, blob).blob.extents, 0, UINT64_MAX,
                          /*is_quarantined=*/true);
    });
    if (extents.empty() || !tables.check_shard(shard)) break;
    std::ignore = co_await context_.read_extents(shard, blob, std::move(extents));
  }
  scheduled_blobs_.erase({shard.group, blob});
}

Task<> resume_suspended_quarantines(StoreContext& context) {
  std::vector<SuspendedQuarantine>& entries = context.tables.index_header.suspended_quarantines;
  for (const SuspendedQuarantine& entry : entries) {
    co_await context.tables.run_step([&] { load_blob(context.tables, entry.group, entry.blob); });
    if (context.failure.has_failed()) co_return;
    context.applier.toggle_quarantine(entry.group, entry.blob, entry.extent);
  }
  entries = std::vector<SuspendedQuarantine>();
}

}  // namespace dodeca::store
