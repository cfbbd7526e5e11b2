#pragma once

// The contents of one disk: shards, each with its write records and blocks. The store knows nothing
// of the cluster map.
//
// Mutations are appended to the log before their first suspension, take effect in that order, and
// become visible only when they are durable. A cancelled mutation still takes effect. As the only
// exception to the order, later writes and blocks can overtake put_blocks with kBackground.
//
// A disk holds at most one shard of a group. The first mutation creates the shard, and an absent
// shard reads as empty. An operation on another slot of the same group, or on a shard that is being
// removed, returns kFailedPrecondition.
//
// The queue of mutations is bounded. Beyond the bound, which is lower for kBackground, a mutation
// returns kOverloaded and has no effect. A mutation for which compaction is making room waits in
// that queue, and returns kOverloaded after 3 s.

#include <functional>
#include <memory>

#include "codec/stored_block.h"
#include "common/feature_version.h"
#include "common/latency_histogram.h"
#include "common/summary_tree.h"
#include "common/unlinked_blob.h"
#include "common/write_record.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "store/index_step.h"

namespace dodeca {

struct DiskIdentity {
  ClusterId cluster_id{};
  DiskId disk_id{};
};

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
};

// The reserve of a smaller fast directory could not hold a compaction.
inline constexpr std::uint64_t kMinFastCapacity = 4 << 20;

// Returns a StoreOptions::reserve_file_bytes that also suffices for a start after a power loss.
std::uint64_t get_reserve_file_size(std::uint64_t capacity_bytes);

// Client data is refused with kNoSpace before the disk is full. Records without blocks and repairs
// may use the reserve, so that a full node can still delete and repair.
enum class WritePriority {
  kClient,
  kBackground,
  // Like kClient, but nobody waits for it. It shares the sync of a later mutation if one arrives
  // within 20 ms.
  kDeferred,
  // For put_blocks only. Like kClient, but unless the queue is long, the call returns 0 once the
  // blocks are queued. They become durable and visible with a later mutation, with further blocks
  // that fill a large batch, or after 400 ms. A crash or a failed write drops them silently.
  kStreamed,
  // For put_write without blocks only. Like kBackground, but only a full file system refuses it,
  // and not the quota. It is for the records without which the node could not serve or free space.
  kRequired,
  // Like kRequired, but it may take the last bytes of the file system. It is for the few records
  // that must precede a collection.
  kUnlimited,
  // For put_write without blocks only. Like kClient, but it is admitted as if the store had a write
  // of the key, because other owners have one.
  kReplacement,
};

using RowFlags = std::vector<bool>;  // One element for each row of a blob.

struct GarbageWrite {
  Epoch epoch = 0;  // That a checkpoint's horizon must exceed.
  WriteId id;
};

// Durable facts about a shard that the node records.
struct ShardMarks {
  Epoch synced_ownership_epoch = 0;  // The ownership during which it has completed a sync.
  Epoch filled_ownership_epoch = 0;  // The ownership during which it has held every piece.
  // The shard has no record that a checkpoint up to this epoch has made obsolete, except together
  // with the record that supersedes it. An index rebuild resets it.
  Epoch checkpoint_epoch = 0;
  Epoch unverified_checkpoint_epoch = 0;  // The value that an index rebuild has reset.

  bool operator==(const ShardMarks&) const = default;
};

// Items that become garbage when a horizon exceeds their epoch. The bounds may be loose.
struct GarbageSummary {
  std::uint64_t count = 0;
  Epoch min_epoch = 0;
  Epoch max_epoch = 0;

  bool has_items_before(Epoch horizon) const { return count > 0 && min_epoch < horizon; }
  bool has_items_from(Epoch horizon) const { return count > 0 && max_epoch >= horizon; }
};

struct ShardStatus {
  ShardId id;
  ShardMarks marks;
  std::uint64_t root_hash = 0;  // See common/summary_tree.h.
  std::uint64_t write_count = 0;
  std::uint64_t incomplete_write_count = 0;  // Writes that lack a block of one of their blobs.
  std::uint64_t piece_bytes = 0;
  bool is_being_removed = false;
  GarbageSummary garbage_records;  // See collect_records.
  GarbageSummary unlinked_blobs;
};

// The effect of one put_write on the root hash of a shard.
struct HashChange {
  std::uint64_t timestamp_us = 0;  // Of the id of that write.
  std::uint64_t old_hash = 0;
  std::uint64_t new_hash = 0;
  bool is_incomplete_link = false;  // The write has linked blobs, and lacks one of their blocks.
  Epoch begin_epoch = 0;            // Of that write.
};

// Returns whether `record` refers to the blobs of other writes, as a completion or a revision does.
inline bool has_linked_blobs(const WriteRecord& record) {
  return !record.blobs.empty() && record.blobs.front().id != record.id;
}

struct StoredWrite {
  WriteRecord record;
  bool has_pieces = false;  // Every block of every blob is present.
};

// What a listing needs of a version.
struct VersionSummary {
  std::string index_name;  // See common/index_name.h.
  Tag tag;
  bool is_saved = false;
  bool is_tombstone = false;
  std::uint64_t size = 0;
  std::string etag;
  WallTime modification_time;

  bool operator==(const VersionSummary&) const = default;
};

// Requires: `record` has a version.
VersionSummary summarize_version(const WriteRecord& record);

struct KeyState {
  std::optional<Tag> highest_tag;
  bool has_staged_writes = false;  // A write of the key is in WriteState::kStaged.
};

struct PutWriteResult {
  bool has_pieces = false;     // Every block of every blob is present.
  bool is_superseded = false;  // A saved higher version exists, so the write is not kept.
  std::optional<Tag> highest_tag;
  bool has_other_versions = false;
};

struct PutBlocksOptions {
  WritePriority priority = WritePriority::kClient;
  Epoch begin_epoch = 0;       // Of the upload, for collecting a blob that no write links.
  bool requires_link = false;  // Ignore the blocks unless a write links the blob.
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

// Writes the identity file. Fails, and changes nothing, unless `directory` is empty.
Task<Status> format_store(Directory& directory, DiskIdentity identity);

class Store {
 public:
  // Replays the tail of the log. Fails without writing if the directory is not formatted, belongs
  // to another cluster or has an unknown format version. The references must outlive the store.
  static Task<Result<std::unique_ptr<Store>>> open(Runtime& runtime, Directory& directory,
                                                   StoreOptions options);
  // Destruction without close is a crash.
  virtual ~Store() = default;
  // Finishes pending mutations and flushes the index, so that the next start replays nothing. If
  // the file system is too full for the flush, it succeeds, and the next start replays the log.
  virtual Task<Status> close() = 0;
  // Completes when a failed write, sync or index read has stopped the store. Later operations fail.
  virtual Task<Error> wait_for_failure() = 0;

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

  // Served from memory. The pointer is null for an absent shard, and valid until a suspension.
  virtual const ShardStatus* find_shard(GroupId group) const = 0;
  virtual std::vector<ShardId> list_shards() const = 0;
  // `observer` runs after a mutation has created a shard, has changed its root hash, or has made a
  // write incomplete. It must not call the store's mutations.
  virtual void set_observer(std::function<void(GroupId)> observer) = 0;
  // `observer` runs inside each put_write that changes a root hash. It must not call the store.
  virtual void set_hash_observer(std::function<void(GroupId, const HashChange&)> observer) = 0;
  // `observer` runs inside each put_write of a saved version. It must not call the store.
  virtual void set_saved_key_observer(std::function<void(GroupId, const ObjectKey&)> observer) = 0;
  virtual Task<Status> set_marks(ShardId shard, ShardMarks marks) = 0;
  // Removes the shard in bounded steps, also across a restart. Waits for a running removal. Until
  // the next flush of the index, a restart lists the shard as being removed, and repeats the steps.
  virtual Task<Status> remove_shard(ShardId shard) = 0;

  // Completes when the mutations that precede the call have taken effect or failed.
  virtual Task<> wait_for_mutations() = 0;
  // Makes the applied mutations independent of a replay, which skips corrupt records.
  virtual Task<Status> flush_index() = 0;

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
  // Returns the freed blobs that a read has renewed, and the unlinked ones of kSupersededBlobEpoch.
  // `includes_unrenewed` adds those whose first renewal may still come.
  virtual Task<Result<std::vector<SupersededBlob>>> list_superseded_blobs(
      ShardId shard, bool includes_unrenewed) = 0;
  virtual bool is_row_retained(GroupId group, const BlobId& blob, RowIndex row) const = 0;
  // Removes every write and keeps its blobs unlinked. Success is durable.
  virtual Task<Status> discard_records(ShardId shard) = 0;
  // Removes one write and keeps its blobs unlinked. It may be the one that superseded another.
  virtual Task<Status> discard_record(ShardId shard, WriteId id) = 0;
  // Removes every version of `bucket` from all shards.
  virtual Task<Status> drop_bucket(BucketId bucket) = 0;

  // Stores `blocks` for the blob record.id, links the record's blobs, and advances the stored state
  // of the write to that of `record` if that is higher. A saved version removes the lower versions
  // of its key, and a write whose version is lower than a saved one is removed instead of stored. A
  // saved tombstone of an upload does the same to every write of its parts, though beyond 128 of
  // them, in steps after the call. A blob is freed with its last link. Requires: the blocks passed
  // verify_block.
  virtual Task<Result<PutWriteResult>> put_write(ShardId shard, WriteRecord record,
                                                 std::vector<Block> blocks,
                                                 WritePriority priority) = 0;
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
  // Like read_blocks, but returns the blocks unverified, as results of File::map_cached_range. The
  // result is empty unless all requested rows are present and cached.
  virtual std::vector<StoredRun> map_cached_blocks(ShardId shard, BlobId blob, RowIndex first_row,
                                                   RowIndex row_count) = 0;
  // Like read_blocks for each of `ranges`, but in the order of the disk. If the disk seeks, one
  // read covers nearby ranges. Requires: the ranges have few rows in total.
  virtual Task<Result<std::vector<std::vector<Block>>>> read_block_ranges(
      ShardId shard, std::vector<BlobRows> ranges) = 0;
  // The next two read the disk in its own order, not the page cache, and quarantine damaged
  // blocks. They also start the rewrite of a segment that another program has unlinked.
  //
  // Returns for each row of `blobs` whether its block was present, intact and in a linked file.
  virtual Task<Result<std::vector<RowFlags>>> verify_blobs(ShardId shard,
                                                           std::vector<BlobReference> blobs) = 0;
  // Verifies about `size` bytes of one segment or of the index, advances `cursor`, and returns the
  // bytes read. At the end of a pass, which reads about StoreUsage::used_bytes, it resets `cursor`
  // and returns 0.
  virtual Task<Result<std::uint64_t>> scrub_next_range(ScrubCursor& cursor, std::uint64_t size) = 0;
  // After a start with a missing or truncated segment, the store searches its index for the lost
  // blocks in the background. Until that has passed `group`, its incomplete writes are not all
  // listed or counted, and each block that may be lost is reported as absent.
  virtual Task<> wait_for_damage_scan(GroupId group) = 0;

  // Runs `step`, which calls the lookups below and changes nothing, without blocking the event
  // loop; see store/index_step.h. It may run several times, and should make a bounded number of
  // lookups. A node calls them only in a step, because they otherwise wait for the disk.
  template <class Step>
  IndexStep<Step> run_lookups(Step step) {
    return {get_step_runner(), std::move(step)};
  }
  // Like run_lookups, for a `step` that returns a Result. After `deadline`, it starts no read of
  // the index and returns kOverloaded.
  template <class Step>
  auto run_lookups_before(Runtime& runtime, TimePoint deadline, Step step) {
    auto checked_step = [&runtime, deadline,
                         step = std::move(step)]() -> std::invoke_result_t<Step&> {
      if (runtime.get_time() > deadline) return make_expired_read_error();
      return step();
    };
    return IndexStep<decltype(checked_step)>(get_step_runner(), std::move(checked_step),
                                             StepOrder::kQueued);
  }
  // Each runs one lookup as a step.
  auto fetch_write(ShardId shard, WriteId id) {
    return run_lookups([=, this] { return find_write(shard, id); });
  }
  auto fetch_highest_version(ShardId shard, const ObjectKey& key) {
    return run_lookups([this, shard, &key] { return find_highest_version(shard, key); });
  }
  // Looks up what put_write(shard, record) will read. Otherwise later mutations wait for that.
  virtual void look_up_write_effects(ShardId shard, const WriteRecord& record) = 0;

  // Returns whether a block of `blob` was ever found to be corrupt or unreadable.
  virtual bool has_discarded_rows(ShardId shard, const BlobId& blob) = 0;
  // Returns the rows of `blob` that are absent, in ascending order.
  virtual Result<std::vector<RowIndex>> find_missing_rows(ShardId shard,
                                                          const BlobReference& blob) = 0;

  // One lookup, which reads no record.
  virtual Result<KeyState> find_key_state(ShardId shard, const ObjectKey& key) = 0;
  virtual Result<std::optional<StoredWrite>> find_highest_version(ShardId shard,
                                                                  const ObjectKey& key) = 0;
  // A key has at most one saved version.
  virtual Result<std::optional<StoredWrite>> find_saved_version(ShardId shard,
                                                                const ObjectKey& key) = 0;
  virtual Result<std::optional<StoredWrite>> find_write(ShardId shard, const WriteId& id) = 0;

  // Each returns up to `max_count` writes by ascending id, from `first_id` inclusive.
  virtual Result<std::vector<WriteSummary>> list_writes(ShardId shard, const WriteId& first_id,
                                                        std::size_t max_count) = 0;
  virtual Result<std::vector<WriteId>> list_incomplete_writes(ShardId shard,
                                                              const WriteId& first_id,
                                                              std::size_t max_count) = 0;
  // Like list_writes, but only those in the leaf range that contains `first_id`.
  virtual Result<std::vector<WriteSummary>> list_leaf_writes(ShardId shard, const WriteId& first_id,
                                                             std::size_t max_count) = 0;
  // Returns up to `max_count` from `first` on, ordered by begin_epoch and then by id.
  virtual Result<std::vector<UnlinkedBlob>> list_unlinked_blobs(ShardId shard,
                                                                const UnlinkedBlob& first,
                                                                std::size_t max_count) = 0;
  // Likewise for the writes that wait for a checkpoint.
  virtual Result<std::vector<GarbageWrite>> list_garbage_writes(ShardId shard,
                                                                const GarbageWrite& first,
                                                                std::size_t max_count) = 0;
  // Returns the non-empty children of `parent` by ascending prefix, at a cost that follows their
  // number. Requires: parent.level < kLeafLevel.
  virtual Result<std::vector<RangeSummary>> list_child_summaries(ShardId shard,
                                                                 SummaryRange parent) = 0;

  // Calls `visitor` with the highest version of each key of `bucket` and `kind`, over all shards by
  // ascending index name (common/index_name.h) from `first_name` inclusive, until it returns false.
  // It may omit saved tombstones, and from format version 2, they cost it nothing.
  virtual Status scan_versions(BucketId bucket, KeyKind kind, std::string_view first_name,
                               const std::function<bool(GroupId, const StoredWrite&)>& visitor) = 0;
  // Like scan_versions, but from format version 2, it makes no lookup per key. `skip_key`
  // gets the index name of each key without a visible version, and can end the scan like `visitor`.
  virtual Status scan_version_summaries(
      BucketId bucket, KeyKind kind, std::string_view first_name,
      const std::function<bool(GroupId, VersionSummary&&)>& visitor,
      const std::function<bool(GroupId, std::string)>& skip_key) = 0;
  Status scan_version_summaries(BucketId bucket, KeyKind kind, std::string_view first_name,
                                const std::function<bool(GroupId, VersionSummary&&)>& visitor) {
    return scan_version_summaries(
        bucket, kind, first_name, visitor,
        [](GroupId /*group*/, const std::string& /*name*/) { return true; });
  }

 private:
  virtual IndexStepRunner& get_step_runner() = 0;
};

}  // namespace dodeca
