#include "store/store_context.h"

#include "common/log.h"
#include "store/index/mutation_reads.h"

namespace dodeca::store {
namespace {

// Appends the intact blocks of `extent` to `blocks`, and records the outcome in the index.
Task<Status> read_extent(StoreContext& context, ShardId shard, BlobId blob, Extent extent,
                         ReadMode mode, TimePoint deadline, std::vector<Block>& blocks) {
  const TimePoint start_time = context.runtime.get_time();
  std::optional<DiskTimeBudget::ClientRead> client_read;
  if (deadline != kNoDeadline) client_read.emplace(context.get_time_budget(extent.segment));
  const Result<Buffer> bytes = co_await context.files.read_range(
      extent.segment, extent.offset, extent.rows.get_stored_size(), mode, deadline);
  client_read.reset();
  if (has_error_code(bytes, ErrorCode::kOverloaded)) co_return Failure(bytes.error());
  context.reads.record_completion(start_time, context.runtime.get_time());
  if (has_error_code(bytes, ErrorCode::kUnavailable)) co_return Failure(bytes.error());
  DecodedExtent decoded = decode_extent(blob, shard.slot, extent, bytes.value_or(Buffer()));
  std::ranges::move(decoded.blocks, std::back_inserter(blocks));
  if (decoded.damaged_extents.empty() != extent.is_quarantined) co_return Status();

  // The files of a missing disk may be intact elsewhere.
  DODECA_CO_RETURN_IF_ERROR(context.files.verify_directory());
  const auto load_entries = [&] { load_blob(context.tables, shard.group, blob); };
  if (extent.is_quarantined) {
    co_await context.tables.run_step(load_entries);
    if (!context.applier.toggle_quarantine(shard.group, blob, extent)) co_return Status();
    ++context.restored_row_count;
    if (context.segments_held_by_quarantine.erase(extent.segment) > 0)
      context.request_reclamation();
    context.notify_observer();
    co_return Status();
  }
  // The start has found the file missing or truncated, and this read confirms it.
  const auto is_absent = [&](const Extent& part) {
    return bytes && part.offset >= extent.offset + bytes->size() &&
           context.tables.segments.get_value(extent.segment).is_damaged;
  };
  if (!is_absent(extent)) {
    log_warning("corrupt or unreadable blocks: file={} offset={} block_count={} {}",
                format_segment_name(extent.segment), extent.offset,
                extent.rows.row_count - decoded.blocks.size(),
                bytes ? fmt::format("read_size={}", bytes->size()) : bytes.error().message);
  }
  for (const Extent& part : decoded.damaged_extents) {
    co_await context.tables.run_step(load_entries);
    if (is_absent(part)) {
      context.applier.discard_extent(shard.group, blob, part);
    } else if (context.applier.toggle_quarantine(shard.group, blob, part)) {
      context.quarantine_observer(shard, blob);
    }
    context.notify_observer();
  }
  co_return Status();
}

}  // namespace

StoreContext::StoreContext(Runtime& store_runtime, const StoreLayout& layout,
                           std::unique_ptr<Index> index, const StoreOptions& options)
    : runtime(store_runtime),
      directory(layout.get_log_directory()),
      files(layout, options.confirm_redundancy),
      tables(std::move(index), layout.log_disk_id, options, failure),
      retained_blobs(
          runtime, options.blob_retention, [this] { request_reclamation(); },
          [this, measure_stall = options.measure_reader_stall] {
            const std::uint64_t limit = get_total_budget().get_limit(SpaceClass::kClientBlocks);
            return get_used_bytes() < limit / 8 * 7 ? measure_stall() : Duration();
          }),
      keeps_unrenewed_blobs(options.keeps_unrenewed_blobs),
      applier(tables, retained_blobs, failure),
      budget(
          layout.fast_directory != nullptr ? options.fast_capacity_bytes : options.capacity_bytes,
          options.reserve_file_bytes),
      reserve_file(directory, options.reserve_file_bytes, budget.get_capacity()) {
  if (layout.fast_directory != nullptr) slow_tier.emplace(options);
}

Task<Result<std::vector<Block>>> StoreContext::read_extents(ShardId shard, BlobId blob,
                                                            ExtentList extents, ReadMode mode,
                                                            TimePoint deadline) {
  const PinnedExtents pin = retained_blobs.pin_extents(std::move(extents));
  std::uint64_t size = 0;
  for (const Extent& extent : pin.get_extents()) size += extent.rows.get_stored_size();
  const ReadTracker::PendingRead pending_read(reads, runtime.get_time(), size);
  std::vector<Block> blocks;
  for (const Extent& extent : pin.get_extents()) {
    if (!extent.is_quarantined) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await read_extent(*this, shard, blob, extent, mode, deadline, blocks));
      continue;
    }
    // One bad sector fails a whole read, and the page cache can hide it.
    for (RowIndex row = extent.rows.first_row; row < extent.rows.get_end_row(); ++row) {
      DODECA_CO_RETURN_IF_ERROR(co_await read_extent(*this, shard, blob,
                                                     extent.get_slice(row, row + 1),
                                                     ReadMode::kRecheck, deadline, blocks));
    }
    std::ranges::sort(blocks, {}, &Block::row);
  }
  co_return blocks;
}

Result<bool> StoreContext::rewrite_unlinked_segment(SegmentId segment) {
  DODECA_RETURN_IF_ERROR(files.detect_unlinked_segments(segment));
  if (files.is_unlinked(segment)) request_reclamation();
  return files.is_unlinked(segment);
}

std::vector<SegmentId> StoreContext::list_live_unlinked_segments() const {
  std::vector<SegmentId> segments;
  std::ranges::copy_if(files.get_unlinked_segments(), std::back_inserter(segments),
                       [&](SegmentId id) { return tables.segments.get_value(id).live_bytes > 0; });
  return segments;
}

Task<Result<Buffer>> StoreContext::read_range(SegmentId segment, std::uint64_t offset,
                                              std::size_t size, ReadMode mode) {
  const TimePoint start_time = runtime.get_time();
  const ReadTracker::PendingRead pending_read(reads, start_time, size);
  Result<Buffer> bytes = co_await files.read_range(segment, offset, size, mode);
  reads.record_completion(start_time, runtime.get_time());
  co_return bytes;
}

std::vector<RowIndex> StoreContext::find_suspect_rows(GroupId group, const BlobId& blob) {
  std::vector<RowIndex> rows;
  if (!is_damage_scan_pending(group)) return rows;
  for (const Extent& extent : tables.get_entry(group, blob).blob.extents) {
    if (extent.is_quarantined || !tables.segments.get_value(extent.segment).is_damaged) continue;
    for (RowIndex row = extent.rows.first_row; row < extent.rows.get_end_row(); ++row)
      rows.push_back(row);
  }
  return rows;
}

bool StoreContext::has_suspect_rows(GroupId group, const WriteRecord& record) {
  return is_damage_scan_pending(group) &&
         std::ranges::any_of(record.blobs, [&](const BlobReference& blob) {
           return !find_suspect_rows(group, blob.id).empty();
         });
}

Task<Status> StoreContext::measure_space() {
  const Result<std::uint64_t> data_free_bytes =
      co_await files.get_layout().data_directory->get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(data_free_bytes);
  Result<std::uint64_t> log_free_bytes = data_free_bytes;
  if (slow_tier) log_free_bytes = co_await directory.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(log_free_bytes);
  file_system_free_bytes = *data_free_bytes;
  reclaimable_bytes = 0;
  std::uint64_t slow_tier_bytes = 0;
  for (const auto& [id, segment] : tables.segments.get_values()) {
    reclaimable_bytes += segment.size - std::min(segment.size, segment.live_bytes);
    if (files.get_layout().is_on_slow_tier(id)) slow_tier_bytes += segment.size;
  }
  if (slow_tier) {
    slow_tier->segment_bytes = slow_tier_bytes;
    slow_tier->budget.update_measurements(slow_tier_bytes, 0, *data_free_bytes);
  }
  measured_metadata_bytes = tables.get_flushed_metadata_bytes();
  budget.update_measurements(get_log_size(), tables.get_index_size(), *log_free_bytes,
                             get_unflushed_bytes());
  co_return Status();
}

void StoreContext::notify_observer() {
  for (const GroupId group : applier.take_changed_groups()) {
    if (observer && tables.find_shard(group) != nullptr) observer(group);
  }
}

void StoreContext::request_reclamation() {
  is_reclamation_requested = true;
  reclamation_requested.notify_all();
}

}  // namespace dodeca::store
