#pragma once

#include "store/index/log_applier.h"
#include "store/log/disk_time_budget.h"
#include "store/log/read_tracker.h"
#include "store/space/reserve_file.h"
#include "store/space/slow_tier.h"

namespace dodeca::store {

// The parts of an open store that its requests and its background tasks share.
struct StoreContext {
  StoreContext(Runtime& store_runtime, const StoreLayout& layout, std::unique_ptr<Index> index,
               const StoreOptions& options);

  // Reads `extents` of a blob, and returns the intact blocks by ascending row. It quarantines the
  // other rows, and restores the quarantined ones that are intact on the disk.
  Task<Result<std::vector<Block>>> read_extents(ShardId shard, BlobId blob, ExtentList extents,
                                                ReadMode mode = ReadMode::kCached,
                                                TimePoint deadline = kNoDeadline);
  // See SegmentFiles::read_range.
  Task<Result<Buffer>> read_range(SegmentId segment, std::uint64_t offset, std::size_t size,
                                  ReadMode mode);
  // Starts the rewrite of `segment` if another program has unlinked it, and returns whether one
  // has.
  Result<bool> rewrite_unlinked_segment(SegmentId segment);
  // Returns those whose live bytes would end with this process.
  std::vector<SegmentId> list_live_unlinked_segments() const;
  // Whether the search for the lost blocks of the damaged segments has yet to pass `group`.
  bool is_damage_scan_pending(GroupId group) const {
    return damage_scan_group && group >= *damage_scan_group;
  }
  // Returns the rows of `blob` that are in the index, but may be lost.
  std::vector<RowIndex> find_suspect_rows(GroupId group, const BlobId& blob);
  bool has_suspect_rows(GroupId group, const WriteRecord& record);
  std::uint64_t get_used_bytes() const {
    return tables.get_total_segment_size() + budget.get_index_size();
  }
  // Each describes the log directory, as does `budget`.
  std::uint64_t get_log_size() const {
    return tables.get_total_segment_size() - (slow_tier ? slow_tier->segment_bytes : 0);
  }
  std::uint64_t get_log_directory_bytes() const { return get_log_size() + budget.get_index_size(); }
  bool is_log_nearly_full() const { return budget.is_nearly_full(get_log_size()); }
  // Of the heads of the records that the measured size of the index does not include.
  std::uint64_t get_unflushed_bytes() const {
    return tables.get_applied_metadata_bytes() - measured_metadata_bytes;
  }
  // Whether the index needs an early flush once it has records with `queued_head_bytes` more.
  bool is_early_flush_due(std::uint64_t queued_head_bytes) const {
    return tables.get_applied_metadata_bytes() + queued_head_bytes >=
           std::max(measured_metadata_bytes, early_flush_metadata_bytes) +
               budget.get_early_flush_size();
  }
  // Of all directories together.
  const SpaceBudget& get_total_budget() const { return slow_tier ? slow_tier->budget : budget; }
  bool is_slow_tier_nearly_full() const {
    return slow_tier && slow_tier->budget.is_nearly_full(get_used_bytes());
  }
  bool is_sealed(SegmentId segment) const {
    return is_cold_segment(segment) || segment < tables.index_header.position.segment;
  }
  DiskTimeBudget& get_time_budget(SegmentId segment) {
    return files.get_layout().is_on_slow_tier(segment) ? slow_tier_time : log_directory_time;
  }
  Task<Status> measure_space();
  void notify_observer();
  void request_reclamation();

  Runtime& runtime;
  Directory& directory;  // The log directory.
  FailureLatch failure;
  SegmentFiles files;
  IndexTables tables;
  RetainedBlobs retained_blobs;
  const bool keeps_unrenewed_blobs;
  LogApplier applier;
  SpaceBudget budget;
  std::optional<SlowTier> slow_tier;  // Empty without a fast directory.
  ReserveFile reserve_file;
  ReadTracker reads;
  DiskTimeBudget log_directory_time{runtime};
  DiskTimeBudget slow_tier_time{runtime};
  std::uint64_t reclaimable_bytes = 0;        // At the last measure_space.
  std::uint64_t file_system_free_bytes = 0;   // Likewise.
  std::uint64_t measured_metadata_bytes = 0;  // Likewise, IndexTables::get_flushed_metadata_bytes.
  std::uint64_t early_flush_metadata_bytes =
      0;                            // Applied before the last attempt of an early flush.
  std::uint64_t request_count = 0;  // Client mutations and block reads; compaction yields to them.
  std::function<void(GroupId)> observer;
  std::function<void(GroupId)> prefetch_observer;
  std::function<void(GroupId, const HashChange&)> hash_observer;
  std::function<void(GroupId, const ObjectKey&)> saved_key_observer;
  bool is_reclamation_requested = true;
  Notifier reclamation_requested;
  // Space is being freed, or no pass has yet examined the last sealed segment.
  bool is_reclaiming = true;
  Notifier reclamation_advanced;
  std::set<SegmentId> segments_to_rewrite;   // The scrub could not read all of their records.
  std::optional<GroupId> damage_scan_group;  // Empty unless the search runs.
  Notifier damage_scan_advanced;
  std::function<void(ShardId, const BlobId&)> quarantine_observer;
  // A compaction has left only quarantined blocks in these, so another one would free nothing.
  std::set<SegmentId> segments_held_by_quarantine;
  std::uint64_t restored_row_count = 0;  // Those that have left the quarantine in place.
};

}  // namespace dodeca::store
