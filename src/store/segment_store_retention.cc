// The operations of SegmentStore that keep superseded blobs through a stop or a move.

#include "store/index/mutation_reads.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kListPageSize = 256;

// Appends the readable rows of `extents`, if there are any.
void append_blob(std::vector<SupersededBlob>& blobs, const BlobId& id, const ExtentList& extents) {
  const ExtentList readable_extents = clip_extents(extents, 0, UINT64_MAX);
  if (readable_extents.empty()) return;
  const auto& rows = readable_extents.back().rows;
  const std::uint64_t size =
      (rows.get_end_row() - 1) * kRowSize + std::uint64_t{rows.block_size} * kDataSlotCount;
  blobs.push_back({{id, size}, readable_extents.front().rows.first_row});
}

}  // namespace

Task<> SegmentStore::index_retained_blobs() {
  for (const RetainedBlobs::Key& key :
       context_.retained_blobs.list_keys(context_.keeps_unrenewed_blobs)) {
    co_await tables_.run_step([&] { load_blob(tables_, key.first, key.second); });
    if (context_.failure.has_failed()) co_return;
    context_.applier.insert_retained_blob(key.first, key.second);
  }
}

Task<Result<std::vector<SupersededBlob>>> SegmentStore::list_superseded_blobs(
    ShardId shard, bool includes_unrenewed) {
  DODECA_CO_RETURN_IF_ERROR(tables_.check_shard(shard));
  // The index is read first, because a concurrent collection moves its blobs to the retention.
  std::vector<SupersededBlob> indexed_blobs;
  UnlinkedBlob cursor{kDownloadBlobEpoch};
  for (bool has_next_page = true; has_next_page;) {
    const auto page = co_await tables_.run_step(
        [&] { return list_unlinked_blobs(shard, cursor, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(page);
    for (const UnlinkedBlob& blob : *page) {
      if (blob.begin_epoch != kDownloadBlobEpoch || blob.id == cursor.id) continue;
      const ExtentList extents = co_await tables_.run_step(
          [&] { return tables_.get_entry(shard.group, blob.id).blob.extents; });
      append_blob(indexed_blobs, blob.id, extents);
    }
    if (!page->empty()) cursor = page->back();
    has_next_page = page->size() == kListPageSize && cursor.begin_epoch == kDownloadBlobEpoch;
  }
  std::vector<SupersededBlob> blobs;
  RetainedBlobs& retained_blobs = context_.retained_blobs;
  for (const BlobId& id : retained_blobs.list_needed_blobs(shard.group, includes_unrenewed))
    append_blob(blobs, id, *retained_blobs.find_blob(shard.group, id));
  blobs.insert(blobs.end(), indexed_blobs.begin(), indexed_blobs.end());
  co_return blobs;
}

bool SegmentStore::is_row_retained(GroupId group, const BlobId& blob, RowIndex row) const {
  const ExtentList* extents = context_.retained_blobs.find_blob(group, blob);
  return extents != nullptr && !clip_extents(*extents, row, row + 1).empty();
}

}  // namespace dodeca::store
