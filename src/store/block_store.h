#pragma once

// The blocks of a store. store/store.h has the rules that all operations share.

#include "codec/layout.h"
#include "codec/stored_block.h"
#include "common/work_class.h"
#include "record/unlinked_blob.h"
#include "record/write_record.h"
#include "runtime/runtime.h"
#include "store/write_options.h"

namespace dodeca {

using RowFlags = std::vector<bool>;  // One element for each row of a range.

struct PutBlocksOptions {
  WriteOptions write;
  Epoch begin_epoch = 0;       // Of the upload, for collecting a blob that no write links.
  bool requires_link = false;  // Ignore the blocks unless a write links the blob.
  BlobPurpose purpose = BlobPurpose::kWrite;
  std::optional<PlacementHash> placement_hash;  // See UnlinkedBlob.
};

class BlockStore {
 public:
  virtual ~BlockStore() = default;

  // Stores blocks, in any order and before or after the write that links them. Returns the bytes of
  // those that were not present. Requires: the blocks passed verify_block.
  virtual Task<Result<std::uint64_t>> put_blocks(ShardId shard, BlobId blob,
                                                 std::vector<Block> blocks,
                                                 PutBlocksOptions options) = 0;

  // Returns the requested blocks that are present and pass verify_block, by ascending row. A block
  // that is corrupt or unreadable is quarantined: it counts as absent, which makes its writes
  // incomplete, but is kept and read again until it is intact, replaced or freed. Renews the
  // retention of a freed blob before the first suspension, even if row_count is 0. Returns
  // kOverloaded if too many bytes are being read, or if the disk is not free before `deadline`.
  virtual Task<Result<std::vector<Block>>> read_blocks(ShardId shard, BlobId blob,
                                                       RowIndex first_row, RowIndex row_count,
                                                       TimePoint deadline) = 0;
  Task<Result<std::vector<Block>>> read_blocks(ShardId shard, BlobId blob, RowIndex first_row,
                                               RowIndex row_count) {
    return read_blocks(shard, blob, first_row, row_count, kNoDeadline);
  }
  // Brings `rows` into the page cache with as few disk requests as their extents allow. Meanwhile
  // read_blocks waits for it, instead of seeking to the same rows. That also reports any failure.
  virtual Task<> prefetch_blocks(ShardId shard, BlobRows rows, TimePoint deadline) = 0;
  // Like read_blocks, but returns the blocks unverified, as results of File::map_cached_range. The
  // result is empty unless all requested rows are present and cached.
  virtual std::vector<StoredRun> map_cached_blocks(ShardId shard, BlobId blob, RowIndex first_row,
                                                   RowIndex row_count) = 0;
  // Like read_blocks for each of `ranges`, but in the order of the disk. If the disk seeks, one
  // read covers nearby ranges. It waits for the disk time of `work_class`, and returns kOverloaded
  // if it could then not finish by `deadline`. Requires: the ranges have few rows in total.
  virtual Task<Result<std::vector<std::vector<Block>>>> read_block_ranges(
      ShardId shard, std::vector<BlobRows> ranges, WorkClass work_class, TimePoint deadline) = 0;

  // Returns for each row of `ranges` whether its block was present, intact and in a linked file. It
  // reads the disk in its own order, not the page cache, and quarantines damaged blocks. It also
  // starts the rewrite of a segment that another program has unlinked.
  virtual Task<Result<std::vector<RowFlags>>> verify_block_ranges(ShardId shard,
                                                                  std::vector<BlobRows> ranges,
                                                                  WorkClass work_class) = 0;
  // The same for all rows of `blobs`, as maintenance.
  Task<Result<std::vector<RowFlags>>> verify_blobs(ShardId shard,
                                                   const std::vector<BlobReference>& blobs) {
    std::vector<BlobRows> ranges;
    ranges.reserve(blobs.size());
    for (const BlobReference& blob : blobs)
      ranges.push_back({blob.id, 0, get_row_count(blob.size)});
    return verify_block_ranges(shard, std::move(ranges), WorkClass::kMaintenance);
  }
  // After a start with a missing or truncated segment, the store searches its index for the lost
  // blocks in the background. Until that has passed `group`, its incomplete writes are not all
  // listed or counted, and each block that may be lost is reported as absent.
  virtual Task<> wait_for_damage_scan(GroupId group) = 0;

  // Returns the freed blobs that a read has renewed, and those of BlobPurpose::kDownload.
  // `includes_unrenewed` adds those whose first renewal may still come.
  virtual Task<Result<std::vector<SupersededBlob>>> list_superseded_blobs(
      ShardId shard, bool includes_unrenewed) = 0;
  // A lookup. Returns whether a write links `blob`, or any of its blocks is stored or retained.
  virtual Result<bool> is_blob_in_use(ShardId shard, const BlobId& blob) = 0;
  virtual bool is_row_retained(GroupId group, const BlobId& blob, RowIndex row) const = 0;
};

}  // namespace dodeca
