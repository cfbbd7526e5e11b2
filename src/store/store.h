#pragma once

// The contents of one disk: shards, each with its write records and blocks. The store knows nothing
// of the cluster map.
//
// Mutations are appended to the log before their first suspension, take effect in that order, and
// become visible only when they are durable. A cancelled mutation still takes effect. As the only
// exception to the order, later writes and blocks can overtake a background put_blocks.
//
// A disk holds at most one shard of a group. The first mutation creates the shard, and an absent
// shard reads as empty. An operation on another slot of the same group, or on a shard that is being
// removed, returns kFailedPrecondition.
//
// The queue of mutations is bounded. Beyond the bound, which is lower in the background, a mutation
// returns kOverloaded and has no effect. A mutation for which compaction is making room waits in
// that queue, and returns kOverloaded after 3 s.

#include <functional>
#include <memory>

#include "store/block_store.h"
#include "store/record_store.h"
#include "store/store_maintenance.h"

namespace dodeca {

namespace store {
class DiskTimeBudget;
}  // namespace store

struct StoreOptions {
  ClusterId cluster_id{};
  std::uint64_t capacity_bytes = 0;  // A quota for all files, not a preallocation.
  // How long the blocks of a removed write stay readable after its removal or their last read.
  // A crash ends the retention, but close makes each renewed blob an unlinked one.
  Duration blob_retention = 30s;
  // The size of a file that is deleted when the file system is full, so that the store can still
  // delete objects and flush its index. 0 for none.
  std::uint64_t reserve_file_bytes = 0;
  // The memory for cached index entries, and also for the blocks of the index's files. 0 selects
  // 1/16 of the capacity, and at most 256 MiB.
  std::size_t index_cache_bytes = 0;
  // A formatted directory on flash for the index, the journal and the log, from which large and
  // cold blocks move to the data directory. It must outlive the store. It holds the reserve file.
  Directory* fast_directory = nullptr;
  std::uint64_t fast_capacity_bytes = 0;  // Its quota. Its bytes also count toward capacity_bytes.
  // Store::open awaits this before it skips unreadable bytes of the log, and fails if it fails or
  // is empty. The read error may be transient, so it must succeed only if other nodes have the
  // data.
  std::function<Task<Status>()> confirm_redundancy;
  // For a store that serves downloads: close also keeps the blobs whose first renewal may still
  // come.
  bool keeps_unrenewed_blobs = false;
  // If not null, small blocks leave the fast directory as if it had this many more live bytes.
  std::shared_ptr<const std::uint64_t> reserved_fast_bytes;
  // Returns how long a reader has been unable to renew its blobs. That time does not count toward
  // blob_retention while the store is under 7/8 full.
  std::function<Duration()> measure_reader_stall = [] { return Duration(); };
};

// The reserve of a smaller fast directory could not hold a compaction.
inline constexpr std::uint64_t kMinFastCapacity = 4 << 20;

// Returns a StoreOptions::reserve_file_bytes that also suffices for a start after a power loss.
std::uint64_t get_reserve_file_size(std::uint64_t capacity_bytes);

// Writes the identity file. Fails, and changes nothing, unless `directory` is empty.
Task<Status> format_store(Directory& directory, DiskIdentity identity);

// Destruction without close is a crash.
class Store : public RecordStore, public BlockStore, public StoreMaintenance {
 public:
  // Replays the tail of the log. Fails without writing if the directory is not formatted, belongs
  // to another cluster or has an unknown format version. The references must outlive the store.
  static Task<Result<std::unique_ptr<Store>>> open(Runtime& runtime, Directory& directory,
                                                   StoreOptions options);
  // Finishes pending mutations and flushes the index, so that the next start replays nothing. If
  // the file system is too full for the flush, it succeeds, and the next start replays the log.
  virtual Task<Status> close() = 0;
  // Completes when a failed write, sync or index read has stopped the store. Later operations fail.
  virtual Task<Error> wait_for_failure() = 0;
  // For other users of the data directory. Requires: the store has a fast directory.
  virtual store::DiskTimeBudget& get_slow_tier_time_budget() = 0;
};

}  // namespace dodeca
