#pragma once

// The health, format and space of a store, and the removal of its garbage. store/store.h has the
// rules that all operations share.

#include <set>
#include <span>

#include "common/feature_version.h"
#include "common/latency_histogram.h"
#include "record/bucket_usage.h"
#include "record/write_record.h"
#include "runtime/runtime.h"

namespace dodeca {

struct DiskIdentity {
  ClusterId cluster_id{};
  DiskId disk_id{};
};

struct StoreUsage {
  std::uint64_t used_bytes = 0;
  // How long the oldest unfinished log write or block read has been pending. Zero if there is none.
  Duration stall_duration{};
  bool is_full = false;            // A client's block may be refused with kNoSpace.
  std::uint64_t client_bytes = 0;  // Of all clients' records since the start.
  // The part of used_bytes that compaction can return: removed, superseded and retained data. It
  // is as old as the last check_disk.
  std::uint64_t reclaimable_bytes = 0;
  // The quota, or the space that the file system offers if that is less.
  std::uint64_t capacity_bytes = 0;
  // Client blocks are refused when the live bytes reach this: capacity_bytes without the reserve.
  std::uint64_t writable_capacity_bytes = 0;
  std::uint64_t fast_used_bytes = 0;  // The part of used_bytes in the fast directory.
  std::uint64_t file_system_free_bytes = 0;
  Duration full_duration{};  // For how long is_full has been set, and no upload has advanced.
  // Client blocks are refused unless the file system of the index has this free, beside the
  // reserve.
  std::uint64_t index_margin_bytes = 0;

  std::uint64_t get_live_bytes() const { return used_bytes - reclaimable_bytes; }
};

// The position of a scrub. The default value starts a pass.
struct ScrubCursor {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  std::uint64_t last_log_segment = 0;   // At the start of the pass, which ignores later ones.
  std::string index_key;                // The index follows the last segment.
  std::uint64_t index_file_number = 0;  // Its files follow its rows.
  // At the end of the rows, and 0 before. The pass ignores later files.
  std::uint64_t last_index_file_number = 0;
};

class StoreMaintenance {
 public:
  virtual ~StoreMaintenance() = default;

  // The disk id changes when either directory is replaced, but not when the fast one is added.
  virtual DiskIdentity get_identity() const = 0;
  // The highest version whose formats the store may write. It is 1 on a newly formatted disk.
  virtual FeatureVersion get_format_version() const = 0;
  // Durably marks the disk, so that a release without `version` refuses to open it, and then raises
  // get_format_version. It can be repeated after a failure. Calls must not overlap.
  virtual Task<Status> raise_format_version(FeatureVersion version) = 0;
  virtual StoreUsage get_usage() const = 0;
  // The durations of the log's durable writes, one per batch.
  virtual const LatencyHistogram& get_commit_latency() const = 0;
  // The reads that the disk has failed since the start.
  virtual std::uint64_t get_read_error_count() const = 0;
  // Counts the failed read of a file other than a segment.
  virtual void record_read_error() = 0;
  // Call periodically. Stops the store if its directory was emptied, replaced or unmounted, and
  // starts a measurement of the free space. Returns the error that has stopped the store, if any.
  virtual Status check_disk() = 0;
  // Verifies about `size` bytes of one segment or of the index, as BlockStore::verify_blobs does,
  // advances `cursor`, and returns the bytes read. At the end of a pass, which reads about
  // StoreUsage::used_bytes, it resets `cursor` and returns 0.
  virtual Task<Result<std::uint64_t>> scrub_next_range(ScrubCursor& cursor, std::uint64_t size) = 0;
  // Makes the applied mutations independent of a replay, which skips corrupt records.
  virtual Task<Status> flush_index() = 0;

  // Removes the shard in bounded steps, also across a restart. Waits for a running removal. Until
  // the next flush of the index, a restart lists the shard as being removed, and repeats the steps.
  virtual Task<Status> remove_shard(ShardId shard) = 0;

  // The next five run in bounded steps after the pending mutations, at a cost that follows what
  // they remove. They are not logged, so a crash can undo their last steps. No step leaves a
  // version without the one that superseded it.
  //
  // Removes the staged writes begun before `horizon`, the versions below one begun before it, the
  // tombstones whose tag is also older, and the parts whose upload is also older and has no open
  // record. Requires: the shard has every record begun before `horizon`.
  virtual Task<Status> collect_records(ShardId shard, Epoch horizon) = 0;
  // Frees the blobs begun before `horizon` that no write links.
  virtual Task<Status> collect_unlinked_blobs(ShardId shard, Epoch horizon) = 0;
  // Removes every write and keeps its blobs unlinked. Success is durable.
  virtual Task<Status> discard_records(ShardId shard) = 0;
  // Removes one write and keeps its blobs unlinked. It may be the one that superseded another.
  virtual Task<Status> discard_record(ShardId shard, WriteId id) = 0;
  // Removes every version of `bucket` from all shards.
  virtual Task<Status> drop_bucket(BucketId bucket) = 0;

  // Returns the buckets that have a record, at the cost of a few lookups for each.
  virtual Task<Result<std::set<BucketId>>> list_buckets() = 0;
  // Served from memory. Returns kFailedPrecondition unless the store has a shard of each group, in
  // a slot below kUsageSlotCount, and format version 4. The first call starts to count the records
  // of earlier formats, and it returns kUnavailable until that has finished.
  virtual Result<BucketUsages> sum_bucket_usage(std::span<const GroupId> groups) = 0;
};

}  // namespace dodeca
