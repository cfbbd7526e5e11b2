#pragma once

#include "store/index/flush_marker.h"
#include "store/index/id_set_table.h"
#include "store/index/resident_table.h"
#include "store/index/rocksdb_index.h"
#include "store/index/summary_table.h"
#include "store/index/usage_table.h"

namespace dodeca::store {

// All tables of the index. Their changes reach the Index in one atomic batch together with the log
// position, so the Index always reflects a prefix of the log.
class IndexTables {
 public:
  // Loads the resident tables, and the others if they fit in the cache. An index of another disk or
  // format sets `failure` to kCorruption.
  IndexTables(std::unique_ptr<Index> index, DiskId disk, const StoreOptions& options,
              FailureLatch& failure);

  // Each later flush updates the FlushMarker in `directory`. See FlushMarker::check_header.
  Task<Status> attach_flush_marker(Directory& directory) {
    return flush_marker_.emplace(directory).check_header(index_header);
  }
  // Rows may have the fields of `format` from now on. Requires: the disk is marked with it.
  void raise_format_version(FeatureVersion format);

  const IdEntry& get_entry(GroupId group, const WriteId& id);
  IdEntry& modify_entry(GroupId group, const WriteId& id);
  WriteRecord decode_record(const WriteEntry& write);
  // Whether every lookup is answered from the caches until they are trimmed.
  bool is_fully_cached() const {
    return entries.is_complete() && object_keys.is_complete() && summaries.is_complete();
  }
  // See store/index_step.h.
  template <class Step>
  IndexStep<Step> run_step(Step step) {
    return {reader, std::move(step)};
  }
  const ShardStatus* find_shard(GroupId group) const;
  // Returns kFailedPrecondition if the group's shard has another slot or is being removed.
  Status check_shard(ShardId shard) const;

  std::uint64_t get_total_segment_size() const { return total_segment_size_; }
  void set_segment_size(SegmentId segment, std::uint64_t size);
  void erase_segment(SegmentId segment);
  void add_live_bytes(SegmentId segment, std::uint64_t byte_count);
  void subtract_live_bytes(SegmentId segment, std::uint64_t byte_count);
  // Subtracts from a counter of the index. An underflow stops the store with kCorruption, so that
  // the index is rebuilt before it can cause the deletion of live data.
  void decrease_counter(std::uint64_t& counter, std::uint64_t amount, std::string_view name);
  // Replaces `location` with `new_location` and updates the live bytes of both segments.
  void move_record(RecordLocation& location, const RecordLocation& new_location);

  // Call the following only between mutations: they invalidate references to cached values.
  void trim_caches();
  // Writes the changes back if there are many and the Index is not busy, and trims the caches.
  void limit_memory();
  // Writes fewer changes back than limit_memory does, unless the last such call was recent.
  void write_back_early(TimePoint now);
  // Whether the changes have outrun the Index, so that the next ones must await
  // wait_for_write_back.
  bool is_write_back_late() const;
  Task<> wait_for_write_back();
  // Whether a full disk has prevented the write-back of so many changes that more must be refused.
  bool is_write_back_blocked() const;
  // Advances the log position past a record of which `location` was applied.
  void advance_position(const RecordLocation& location, std::uint64_t end_offset);
  // Makes all changes so far durable. An error other than kNoSpace stops the store.
  Task<Status> flush();
  // No restart replays a segment below this one.
  SegmentId get_flushed_segment() const { return flushed_segment_; }
  // Whether the records since the last flush exceed `max_log_bytes` or are slow to replay.
  bool is_flush_due(std::uint64_t max_log_bytes) const;
  std::uint64_t get_index_size() { return index_->get_disk_bytes(); }
  // Each sums the heads of the records since the start.
  std::uint64_t get_applied_metadata_bytes() const { return applied_metadata_bytes_; }
  std::uint64_t get_flushed_metadata_bytes() const { return flushed_metadata_bytes_; }
  // Returns null for another kind of index.
  CompactableIndex* find_compactable_index() const;
  // See CompactableIndex::verify_next_file. Another kind of index has no files.
  Task<Result<std::uint64_t>> verify_next_index_file(std::uint64_t& file_number,
                                                     std::uint64_t& last_file_number);

  IndexReader reader;
  IndexHeader index_header;
  ResidentTable<GroupId, GroupEntry> groups;
  ResidentTable<SegmentId, SegmentEntry> segments;
  CachedTable<IdEntry> entries;
  CachedTable<ObjectKeyEntry> object_keys;
  SummaryTable summaries;
  IdSetTable id_sets;
  UsageTable usage{reader, index_header};

 private:
  std::size_t count_dirty_entries() const;
  bool is_write_back_due(std::size_t factor) const;
  Status write_back();
  Status latch_fatal_error(Status status);

  std::unique_ptr<Index> index_;
  FailureLatch& failure_;
  bool has_write_back_failed_ = false;
  TimePoint next_early_write_back_time_;
  Semaphore flush_mutex_{1};
  std::optional<FlushMarker> flush_marker_;
  SegmentId flushed_segment_ = index_header.position.segment;
  std::uint64_t max_entry_timestamp_us_ = index_header.max_entry_timestamp_us;
  std::uint64_t total_segment_size_ = 0;
  std::uint64_t dirty_metadata_bytes_ = 0;
  std::uint64_t applied_metadata_bytes_ = 0;
  std::uint64_t flushed_metadata_bytes_ = 0;
  std::uint64_t unflushed_log_bytes_ = 0;
  std::uint64_t unflushed_record_count_ = 0;
};

}  // namespace dodeca::store
