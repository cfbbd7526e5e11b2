#pragma once

#include "store/index/index_tables.h"
#include "store/log/log_writer.h"
#include "store/space/retained_blobs.h"

namespace dodeca::store {

// The state machine that applies log records to the index tables. It does no log I/O. To keep an
// operation from waiting for the disk, run its function of mutation_reads.h in a step before it. A
// removal that returns a bool does that itself, and is to be called in the step.
//
// In an index rebuild, relocated records stand in for deleted originals and arrive out of their
// original order. They then apply like originals, and blobs are freed only at the end.
class LogApplier {
 public:
  LogApplier(IndexTables& tables, RetainedBlobs& retained_blobs, FailureLatch& failure)
      : tables_(tables), retained_blobs_(retained_blobs), failure_(failure) {}

  // Applies the record that ends at `end_offset`. `extents` are its intact blocks. It trims no
  // cache, so the caller must limit the tables' memory.
  Result<MutationResult> apply_record(const LogRecord& record, const RecordLocation& location,
                                      std::uint64_t end_offset, const std::vector<Extent>& extents);
  // Applies a record of a cold segment, which is outside of the log's order. A crash can undo it.
  void apply_cold_record(const LogRecord& record, const std::vector<Extent>& extents) {
    std::ignore = apply_mutation(record, {}, extents);
  }
  // The next two affect the rows of a blob that are still stored at `extent`.
  // They are not logged: after a crash, the next read has the same effect, and a
  // repair replaces the rows in either case.
  void discard_extent(GroupId group, const BlobId& blob, const Extent& extent);
  // Inverts their is_quarantined. Returns whether there are such rows.
  bool toggle_quarantine(GroupId group, const BlobId& blob, const Extent& extent);
  // Enters a retained blob into the index as BlobPurpose::kDownload, unless a write links it.
  void insert_retained_blob(GroupId group, const BlobId& blob);
  // Removes a bounded part of a shard that is being removed. Returns whether it is gone.
  bool advance_removal(GroupId group);
  // Frees the blobs that an index rebuild has left without a link, and ends the rebuild.
  void finish_rebuild();

  // Each runs one bounded step of a removal that store.h describes, and returns whether that is
  // finished. `cursor` starts empty. The first two require that the shard exists.
  bool collect_garbage(GroupId group, KeyPrefix table, Epoch horizon, std::string& cursor);
  bool discard_records(GroupId group, std::string& cursor);
  // `range` is that of one kind of the bucket's keys, and `is_hidden` selects its hidden entries.
  bool drop_keys(KeyRange range, bool is_hidden, std::string& cursor);
  bool discard_record(GroupId group, const WriteId& id);
  // The same for the parts that the tombstones of large uploads have left.
  bool remove_closed_parts();
  // Completes when remove_closed_parts may have work.
  WaitListAwaiter wait_for_closed_upload() { return upload_closed_.wait(); }

  // No write of the group below this id is incomplete. A scan that starts here skips the index
  // tombstones of the repaired writes.
  WriteId& get_incomplete_lower_bound(GroupId group) { return incomplete_lower_bounds_[group]; }
  // Returns the groups whose root hash changed or that got an incomplete write since the last call.
  std::vector<GroupId> take_changed_groups();

 private:
  struct RemovalOptions {
    bool keeps_blobs = false;
    bool ignores_parts = false;  // Of the upload that the write opens.
  };

  Result<MutationResult> apply_mutation(const LogRecord& record, const RecordLocation& location,
                                        const std::vector<Extent>& extents);
  Status advance_generation(const LogRecord& record);
  void apply_relocation(const LogRecord& record, const RecordLocation& location,
                        const std::vector<Extent>& extents);
  Result<PutWriteResult> apply_write(ShardStatus& shard, const WriteRecord& logged_record,
                                     const RecordLocation& location,
                                     const std::vector<Extent>& extents);
  std::uint64_t apply_blocks(ShardStatus& shard, const BlocksMutation& mutation,
                             const std::vector<Extent>& extents);

  void insert_write(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record,
                    const RecordLocation& location, const std::vector<Extent>& extents);
  // `summary` is that of `write`.
  void advance_write(ShardStatus& shard, ObjectKeyEntry& key, WriteEntry& write,
                     const WriteSummary& summary, const WriteRecord& record,
                     const RecordLocation& location);
  void remove_write(ShardStatus& shard, WriteId id, RemovalOptions options);
  void remove_write(ShardStatus& shard, WriteId id) { remove_write(shard, id, {}); }
  void close_upload(ShardStatus& shard, const UploadId& upload);
  void register_version(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record);
  // Enters `record` into `key` alone, and drops the versions that it supersedes there.
  void enter_version(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record,
                     bool has_history);
  void update_summaries(ShardStatus& shard, const WriteSummary& write, int count_delta);
  void set_incomplete(ShardStatus& shard, const WriteId& id, bool is_incomplete);
  void mark_changed(const ShardStatus& shard);

  // Runs change(blob), and updates the unlinked set and the completeness of the linking writes.
  template <class Change>
  void update_blob(ShardStatus& shard, const BlobId& id, const Change& change);
  ExtentList find_stored_parts(GroupId group, const BlobId& blob, const Extent& extent);
  void account_extents(ShardStatus& shard, const ExtentChange& change);
  // Returns the data bytes of the rows that were absent.
  std::uint64_t add_extents(ShardStatus& shard, const BlobId& id, Epoch begin_epoch,
                            const std::vector<Extent>& extents);
  void release_blob_if_unlinked(ShardStatus& shard, const BlobId& id);
  ExtentList take_extents(ShardStatus& shard, const BlobId& id);

  // log_applier_history.cc
  // Does nothing unless `record` is the first versioned one of `key`, the entry of its key.
  void begin_history(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record);
  // Returns the entry of find_version_key(record), or null if `record` has only the entry `key`.
  ObjectKeyEntry* find_version_entry(GroupId group, const ObjectKeyEntry& key,
                                     const WriteRecord& record);
  // Takes `version` out of `key`, and removes its write unless another entry has it.
  void drop_history_version(ShardStatus& shard, ObjectKeyEntry& key, KeyVersion version);
  // Returns the entries that have the committed `record`.
  boost::container::small_vector<ObjectKeyEntry*, 2> find_entries(GroupId group,
                                                                  const WriteRecord& record);
  std::optional<Epoch> find_history_garbage_epoch(GroupId group, const WriteEntry& write);
  void collect_history_write(ShardStatus& shard, const WriteRecord& record, Epoch horizon);
  // Returns whether the entry of the head has a record of the removed version, which a pull would
  // restore, or one whose conditional successor `removal` would supersede if it returned.
  bool is_removal_unfinished(GroupId group, const WriteRecord& removal);
  // Must follow when `record` leaves the entry of its head.
  void update_version_removal(ShardStatus& shard, const WriteRecord& record);
  // Takes `record`, whose write is being removed, out of `key` and of the entry of its version.
  void erase_from_entries(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record);
  static void erase_version(ObjectKeyEntry& key, const KeyVersion& version);

  // log_applier_dates.cc
  // Raises the superseded_date of the key's highest version and of `stored_record`, which is the
  // present state of `record`. Returns a copy of `record` if its own must rise.
  std::optional<WriteRecord> merge_superseded_dates(ShardStatus& shard, ObjectKeyEntry& key,
                                                    const WriteRecord& record,
                                                    std::optional<WriteRecord>& stored_record);
  void raise_stored_date(ShardStatus& shard, ObjectKeyEntry& key, WriteRecord& stored_record,
                         const Version& other);
  // Returns a copy of `record` if `other` raises its superseded_date.
  std::optional<WriteRecord> derive_raised_record(const WriteRecord& record,
                                                  const Version& other) const;

  // log_applier_collection.cc
  void set_garbage(ShardStatus& shard, KeyPrefix table, Epoch epoch, const WriteId& id,
                   bool is_member);
  // `key_entry` is the entry of `key`, which is the key of the write `id`.
  std::optional<Epoch> find_garbage_epoch(GroupId group, const ObjectKey& key,
                                          const ObjectKeyEntry& key_entry, const WriteId& id,
                                          const WriteEntry& write);
  void update_garbage_epoch(ShardStatus& shard, const ObjectKey& key,
                            const ObjectKeyEntry& key_entry, WriteId id);
  void update_lowest_versions(ShardStatus& shard, const ObjectKey& key,
                              const ObjectKeyEntry& key_entry);
  // Does nothing unless `record` opens an upload.
  void update_part_garbage_epochs(ShardStatus& shard, const WriteRecord& record);
  void discard_write(GroupId group, const WriteId& id);
  void collect_write(ShardStatus& shard, const WriteId& id, Epoch horizon);

  const ObjectKeyEntry& get_key_entry(GroupId group, const ObjectKey& key) {
    return tables_.object_keys.get_value(make_object_key(key, group));
  }
  ShardStatus& modify_shard(GroupId group) { return *tables_.groups.modify_value(group).shard; }
  bool is_rebuilding() const { return tables_.index_header.is_rebuilding; }

  IndexTables& tables_;
  RetainedBlobs& retained_blobs_;
  FailureLatch& failure_;
  std::vector<GroupId> changed_groups_;  // With duplicates.
  std::map<GroupId, WriteId> incomplete_lower_bounds_;
  std::map<GroupId, WriteId> removal_cursors_;
  Notifier upload_closed_;
};

}  // namespace dodeca::store
