#include "node/repair/copy_verifier.h"

#include <set>

#include "codec/layout.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 512;
constexpr std::uint64_t kMaxRowsPerRead = (64 << 20) / kMaxBlockSize;
constexpr std::size_t kRecordsPerTurn = 16;

}  // namespace

CopyVerifier::CopyVerifier(Runtime& runtime, Store& store) : runtime_(runtime), store_(store) {
  for (const ShardId shard : store.list_shards()) {
    const ShardMarks& marks = store.find_shard(shard.group)->marks;
    if (marks.filled_ownership_epoch < std::max<Epoch>(marks.synced_ownership_epoch, 1))
      mark_shard_pending(shard);
  }
}

void CopyVerifier::mark_shard_pending(ShardId shard) {
  PendingBlocks& pending = pending_blocks_[shard];
  pending.is_whole_shard = true;
  pending.is_being_read = false;
}

void CopyVerifier::add_pending_rows(ShardId shard, BlobRows rows) {
  PendingBlocks& pending = pending_blocks_[shard];
  if (!pending.is_whole_shard || pending.is_being_read) pending.ranges.push_back(rows);
}

Task<Status> CopyVerifier::verify_shard(ShardId shard, WorkClass work_class) {
  const auto entry = pending_blocks_.find(shard);
  if (entry == pending_blocks_.end() || !entry->second.is_whole_shard) co_return {};
  PendingBlocks& pending = entry->second;
  pending.is_being_read = true;
  co_await store_.wait_for_mutations();
  // In this order, a blob that a write links meanwhile is not missed.
  DODECA_CO_RETURN_IF_ERROR(co_await verify_unlinked_blobs(shard, work_class));
  DODECA_CO_RETURN_IF_ERROR(co_await verify_linked_blobs(shard, work_class));
  pending.is_whole_shard = false;
  co_return {};
}

Task<Status> CopyVerifier::verify_pending_rows(ShardId shard, WorkClass work_class) {
  const auto entry = pending_blocks_.find(shard);
  if (entry == pending_blocks_.end()) co_return {};
  PendingBlocks& pending = entry->second;
  const Semaphore::Permit permit = co_await pending.mutex.acquire();
  const std::size_t range_count = pending.ranges.size();
  if (range_count == 0) co_return {};
  co_await store_.wait_for_mutations();
  const Result<bool> is_intact =
      co_await verify_ranges(shard, pending.ranges, range_count, work_class);
  DODECA_CO_RETURN_IF_ERROR(is_intact);
  if (*is_intact) co_return {};
  co_return make_error(ErrorCode::kCorruption, "a copied piece of group={} is damaged on the disk",
                       to_integer(shard.group));
}

Task<Status> CopyVerifier::verify_unlinked_blobs(ShardId shard, WorkClass work_class) {
  // Each page starts at the last blob of the previous one.
  for (UnlinkedBlob first{.begin_epoch = kDownloadBlobEpoch + 1};;) {
    const auto blobs = co_await store_.run_lookups(
        [&] { return store_.list_unlinked_blobs(shard, first, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(blobs);
    std::deque<BlobRows> ranges;
    for (const UnlinkedBlob& blob : *blobs) ranges.push_back({blob.id, 0, blob.end_row});
    DODECA_CO_RETURN_IF_ERROR(co_await verify_ranges(shard, ranges, ranges.size(), work_class));
    if (blobs->size() < kListPageSize) co_return {};
    first = blobs->back();
  }
}

// A staged write is included: its commit does not reach the destination of a move.
Task<Status> CopyVerifier::verify_linked_blobs(ShardId shard, WorkClass work_class) {
  // Only those that a record links besides its own, so ordinary objects take no memory.
  std::set<std::pair<BlobId, std::uint64_t>> listed_blobs;
  for (WriteId first_id;;) {
    const auto writes = co_await store_.run_lookups(
        [&] { return store_.list_writes(shard, first_id, kListPageSize + 1); });
    DODECA_CO_RETURN_IF_ERROR(writes);
    std::deque<BlobRows> ranges;
    for (std::size_t index = 0; index < std::min(writes->size(), kListPageSize); ++index) {
      if (index % kRecordsPerTurn == 0)
        co_await runtime_.get_scheduler().wait_for_turn(work_class, kRecordsPerTurn / 2);
      const auto write = co_await store_.fetch_write(shard, (*writes)[index].id);
      DODECA_CO_RETURN_IF_ERROR(write);
      if (!*write) continue;
      for (const BlobReference& blob : (*write)->record.blobs) {
        if (blob.id == (*write)->record.id || listed_blobs.emplace(blob.id, blob.size).second)
          ranges.push_back({blob.id, 0, get_row_count(blob.size)});
      }
    }
    DODECA_CO_RETURN_IF_ERROR(co_await verify_ranges(shard, ranges, ranges.size(), work_class));
    if (writes->size() <= kListPageSize) co_return {};
    first_id = writes->back().id;
  }
}

Task<Result<bool>> CopyVerifier::verify_ranges(ShardId shard, std::deque<BlobRows>& ranges,
                                               std::size_t range_count, WorkClass work_class) {
  bool is_intact = true;
  while (range_count > 0) {
    std::vector<BlobRows> batch;
    for (std::uint64_t row_count = 0; batch.size() < range_count && row_count < kMaxRowsPerRead;)
      row_count += batch.emplace_back(ranges[batch.size()]).row_count;
    const auto results = co_await store_.verify_block_ranges(shard, batch, work_class);
    DODECA_CO_RETURN_IF_ERROR(results);
    for (std::size_t index = 0; index < batch.size() && is_intact; ++index) {
      if (std::ranges::count((*results)[index], false) == 0) continue;
      // A row is also absent if the store has refused it, or has freed its blob.
      is_intact = !co_await store_.run_lookups(
          [&] { return store_.has_discarded_rows(shard, batch[index].blob); });
    }
    ranges.erase(ranges.begin(), ranges.begin() + std::ssize(batch));
    range_count -= batch.size();
  }
  co_return is_intact;
}

}  // namespace dodeca
