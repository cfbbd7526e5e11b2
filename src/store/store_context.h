#pragma once

#include "store/index/catalog.h"
#include "store/log/read_tracker.h"
#include "store/space/reserve_file.h"
#include "store/space/space_budget.h"

namespace dodeca::store {

// The parts of an open store that its requests and its background tasks share.
struct StoreContext {
  StoreContext(Runtime& store_runtime, Directory& store_directory, std::unique_ptr<Index> index,
               DiskIdentity identity, const StoreOptions& options);

  // Reads and verifies `extents` of a blob, and discards the damaged rows from the index.
  Task<Result<std::vector<Block>>> read_extents(ShardId shard, BlobId blob, ExtentList extents);
  Task<Status> measure_space();
  void notify_observer();
  void request_reclamation();

  Runtime& runtime;
  Directory& directory;
  FailureLatch failure;
  SegmentFiles files;
  IndexTables tables;
  RetainedBlobs retained_blobs;
  Catalog catalog;
  SpaceBudget budget;
  ReserveFile reserve_file;
  ReadTracker reads;
  std::uint64_t reclaimable_bytes = 0;  // At the last measure_space.
  std::uint64_t request_count = 0;  // Client mutations and block reads; compaction yields to them.
  std::function<void(GroupId)> observer;
  std::function<void(GroupId, const HashChange&)> hash_observer;
  std::function<void(GroupId, const ObjectKey&)> saved_key_observer;
  bool is_reclamation_requested = true;
  Notifier reclamation_requested;
};

}  // namespace dodeca::store
