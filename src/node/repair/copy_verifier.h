#pragma once

#include <deque>
#include <map>

#include "store/store.h"

namespace dodeca {

// Reads back from the disk the blocks that a node has fetched for a slot whose other holders will
// delete theirs. A block stays pending until a read of it has completed, whatever happens to the
// pass or the role that fetched it. The store quarantines a damaged block, so a repair fetches it
// again.
class CopyVerifier {
 public:
  // An earlier process may have left pending blocks in each shard whose marks show an unfinished
  // fill, so all blocks of those are pending.
  CopyVerifier(Runtime& runtime, Store& store);

  // Makes all present and future blocks of `shard` pending, until verify_shard has succeeded.
  void mark_shard_pending(ShardId shard);
  // Call this before `rows` are passed to the store, without a suspension in between.
  void add_pending_rows(ShardId shard, BlobRows rows);

  // Reads all blocks of `shard`, if all are pending. Damage is no failure.
  Task<Status> verify_shard(ShardId shard, WorkClass work_class);
  // Reads the rows of add_pending_rows. Returns kCorruption if one was damaged.
  Task<Status> verify_pending_rows(ShardId shard, WorkClass work_class);

 private:
  struct PendingBlocks {
    bool is_whole_shard = false;
    bool is_being_read = false;  // A read of the whole shard has begun, and can miss new blocks.
    std::deque<BlobRows> ranges;
    Semaphore mutex{1};  // Held while leading ranges are read and erased.
  };

  Task<Status> verify_unlinked_blobs(ShardId shard, WorkClass work_class);
  Task<Status> verify_linked_blobs(ShardId shard, WorkClass work_class);
  // Reads and erases the first `range_count` of `ranges`, and returns whether none was damaged.
  Task<Result<bool>> verify_ranges(ShardId shard, std::deque<BlobRows>& ranges,
                                   std::size_t range_count, WorkClass work_class);

  Runtime& runtime_;
  Store& store_;
  std::map<ShardId, PendingBlocks> pending_blocks_;
};

}  // namespace dodeca
