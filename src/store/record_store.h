#pragma once

// The write records of a store, and the lookups of its index. store/store.h has the rules that all
// operations share.

#include <functional>

#include "codec/stored_block.h"
#include "record/summary_tree.h"
#include "record/unlinked_blob.h"
#include "record/write_record.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"
#include "store/index_step.h"
#include "store/write_options.h"

namespace dodeca {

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
  std::uint64_t root_hash = 0;  // See record/summary_tree.h.
  std::uint64_t write_count = 0;
  std::uint64_t incomplete_write_count = 0;  // Writes that lack a block of one of their blobs.
  std::uint64_t piece_bytes = 0;
  bool is_being_removed = false;
  GarbageSummary garbage_records;  // See collect_records.
  GarbageSummary unlinked_blobs;
  // Of the last collect_records. A record begun before it that the shard lacks was garbage.
  Epoch collected_horizon = 0;
};

// A put_write of a record with linked blobs.
struct LinkChange {
  WriteId id;
  bool is_staged = false;
};

// The effect of one put_write on the root hash of a shard.
struct HashChange {
  std::uint64_t timestamp_us = 0;  // Of the id of that write.
  std::uint64_t old_hash = 0;
  std::uint64_t new_hash = 0;
  bool is_incomplete_link = false;  // The write has linked blobs, and lacks one of their blocks.
  Epoch begin_epoch = 0;            // Of that write.
  std::optional<LinkChange> link;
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
  std::string index_name;  // See record/index_name.h.
  Tag tag;
  bool is_saved = false;
  bool is_tombstone = false;
  std::uint64_t size = 0;
  std::string etag;
  WallTime modification_time;
  Boxed<VersionExtension> extension;
  bool has_staged_writes = false;  // Of its key; see KeyState.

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
  bool has_staged_writes = true;  // See KeyState.
};

struct MutationResult {
  PutWriteResult write;
  std::uint64_t added_bytes = 0;  // Of put_blocks.
};

class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Served from memory. The pointer is null for an absent shard, and valid until a suspension.
  virtual const ShardStatus* find_shard(GroupId group) const = 0;
  virtual std::vector<ShardId> list_shards() const = 0;
  // `observer` runs after a mutation has created a shard, has changed its root hash, or has made a
  // write incomplete. It must not call the store's mutations.
  virtual void set_observer(std::function<void(GroupId)> observer) = 0;
  // `observer` may run shortly before the others run for a group, to prefetch what they use.
  virtual void set_prefetch_observer(std::function<void(GroupId)> observer) = 0;
  // `observer` runs inside each put_write that changes a root hash. It must not call the store.
  virtual void set_hash_observer(std::function<void(GroupId, const HashChange&)> observer) = 0;
  // `observer` runs inside each put_write of a saved version. It must not call the store.
  virtual void set_saved_key_observer(std::function<void(GroupId, const ObjectKey&)> observer) = 0;
  virtual Task<Status> set_marks(ShardId shard, ShardMarks marks) = 0;

  // Completes when the mutations that precede the call have taken effect or failed.
  virtual Task<> wait_for_mutations() = 0;

  // Stores `blocks` for the blob record.id, links the record's blobs, and advances the stored state
  // of the write to that of `record` if that is higher. The superseded_date of the key's highest
  // version rises to cover `record` or the stored versions. A saved version removes the lower
  // versions of its key, unless their kVersion keys keep them (record/version_history.h), and a
  // write whose version is lower than a saved one is removed instead of stored. A saved tombstone
  // of an upload does the same to every write of its parts, though beyond 128 of them, in steps
  // after the call. A blob is freed with its last link. Requires: the blocks passed verify_block.
  virtual Task<Result<PutWriteResult>> put_write(ShardId shard, WriteRecord record,
                                                 std::vector<Block> blocks,
                                                 WriteOptions options) = 0;
  // The same without a coroutine. Writes that reach the log complete in the order of these calls.
  virtual Future<Result<MutationResult>> submit_write(ShardId shard, WriteRecord&& record,
                                                      const std::vector<Block>& blocks,
                                                      WriteOptions options) = 0;

  // Runs `step`, which calls the lookups below and changes nothing, without blocking the event
  // loop; see store/index_step.h. It may run several times, and should make a bounded number of
  // lookups. A node calls them only in a step, because they otherwise wait for the disk.
  template <class Step>
  IndexStep<Step> run_lookups(Step step) {
    return {get_step_runner(), std::move(step)};
  }
  // Runs `step` once, and returns whether its lookups were all answered from memory.
  bool try_lookups(const std::function<void()>& step) { return get_step_runner().try_step(step); }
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
  // See record/staged_expiry.h. A shard has those that are running, and the few that have failed.
  virtual Result<std::vector<WriteRecord>> list_staged_expiries(ShardId shard, BucketId bucket) = 0;
  // Returns the WriteRecord::ticket of each stage of `key` from `min_ticket` on, in ascending
  // order.
  virtual Result<std::vector<VersionId>> list_staged_tickets(ShardId shard, const ObjectKey& key,
                                                             const VersionId& min_ticket) = 0;
  // Returns the non-empty children of `parent` by ascending prefix, at a cost that follows their
  // number. Requires: parent.level < kLeafLevel.
  virtual Result<std::vector<RangeSummary>> list_child_summaries(ShardId shard,
                                                                 SummaryRange parent) = 0;

  // Calls `visitor` with the highest version of each key of `bucket` and `kind`, over all shards by
  // ascending index name (record/index_name.h) from `first_name` inclusive, until it returns false.
  // It may omit saved tombstones, which cost it nothing.
  virtual Status scan_versions(BucketId bucket, KeyKind kind, std::string_view first_name,
                               const std::function<bool(GroupId, const StoredWrite&)>& visitor) = 0;
  // Like scan_versions, but it makes no lookup per key. `skip_key`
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
