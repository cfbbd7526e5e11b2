#include "store/store_context.h"

#include "runtime/work_scheduler.h"
#include "store/index/mutation_reads.h"

namespace dodeca::store {

StoreContext::StoreContext(Runtime& store_runtime, const StoreLayout& layout,
                           std::unique_ptr<Index> index, const StoreOptions& options)
    : runtime(store_runtime),
      directory(layout.get_log_directory()),
      files(layout),
      tables(std::move(index), layout.log_disk_id, options, failure),
      retained_blobs(runtime, options.blob_retention, [this] { request_reclamation(); }),
      catalog(tables, retained_blobs, failure),
      budget(
          layout.fast_directory != nullptr ? options.fast_capacity_bytes : options.capacity_bytes,
          options.reserve_file_bytes),
      reserve_file(directory, options.reserve_file_bytes) {
  if (layout.fast_directory != nullptr) slow_tier.emplace(runtime, options);
}

Task<Result<std::vector<Block>>> StoreContext::read_extents(ShardId shard, BlobId blob,
                                                            ExtentList extents, ReadMode mode) {
  const PinnedExtents pin = retained_blobs.pin_extents(std::move(extents));
  std::uint64_t size = 0;
  for (const Extent& extent : pin.get_extents()) size += extent.rows.get_stored_size();
  const ReadTracker::PendingRead pending_read(reads, runtime.get_time(), size);
  std::vector<Block> blocks;
  for (const Extent& extent : pin.get_extents()) {
    const TimePoint start_time = runtime.get_time();
    auto decoded = co_await files.read_extent(blob, shard.slot, extent, mode);
    reads.record_completion(start_time, runtime.get_time());
    DODECA_CO_RETURN_IF_ERROR(decoded);
    std::ranges::move(decoded->blocks, std::back_inserter(blocks));
    for (const Extent& damaged_extent : decoded->damaged_extents) {
      co_await tables.run_step([&] { load_blob(tables, shard.group, blob); });
      catalog.discard_extent(shard.group, blob, damaged_extent);
      notify_observer();
    }
  }
  co_return blocks;
}

Task<Result<std::vector<Block>>> StoreContext::read_slow_extent(ShardId shard, BlobId blob,
                                                                Extent extent,
                                                                std::uint64_t read_ahead_size,
                                                                DiskClass disk_class) {
  DiskQueue::Turn turn(slow_tier->queue, disk_class);
  {
    const TimePoint start_time = runtime.get_time();
    const ReadTracker::PendingRead pending_read(reads, start_time, extent.rows.get_stored_size());
    std::optional<Semaphore::Permit> permit = co_await slow_tier->open_mutex.acquire();
    // read_extents handles a file that cannot be opened.
    const auto file = co_await files.open_segment(extent.segment);
    permit.reset();
    bool is_loaded = false;
    if (file)
      is_loaded =
          co_await slow_tier->read_ahead.load_extent(*file, extent, read_ahead_size, disk_class);
    if (!is_loaded) co_await turn.wait_for_disk(extent.rows.get_stored_size());
    reads.record_completion(start_time, runtime.get_time());
  }
  co_return co_await read_extents(shard, blob, {extent});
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
    if (!tables.segments.get_value(extent.segment).is_damaged) continue;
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
  budget.update_measurements(get_log_size(), tables.get_index_size(), *log_free_bytes);
  co_return Status();
}

Task<> StoreContext::wait_for_turn(WorkClass work_class, std::size_t entry_count,
                                   std::uint64_t byte_count) {
  if (is_log_nearly_full() || is_slow_tier_nearly_full()) work_class = WorkClass::kUrgent;
  // An entry needs no message, so it costs about a quarter of the repair of a piece.
  return runtime.get_scheduler().wait_for_turn(
      work_class, WorkScheduler::compute_cost(entry_count / 4, byte_count));
}

void StoreContext::notify_observer() {
  for (const GroupId group : catalog.take_changed_groups()) {
    if (observer && tables.find_shard(group) != nullptr) observer(group);
  }
}

void StoreContext::request_reclamation() {
  is_reclamation_requested = true;
  reclamation_requested.notify_all();
}

}  // namespace dodeca::store
