#include "store/store_context.h"

#include "store/index/mutation_reads.h"

namespace dodeca::store {

StoreContext::StoreContext(Runtime& store_runtime, Directory& store_directory,
                           std::unique_ptr<Index> index, DiskIdentity identity,
                           const StoreOptions& options)
    : runtime(store_runtime),
      directory(store_directory),
      files(directory, identity),
      tables(std::move(index), identity.disk_id, options, failure),
      retained_blobs(runtime, options.blob_retention, [this] { request_reclamation(); }),
      catalog(tables, retained_blobs, failure),
      budget(options.capacity_bytes, options.reserve_file_bytes),
      reserve_file(directory, options.reserve_file_bytes) {}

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

Task<Result<Buffer>> StoreContext::read_uncached(SegmentId segment, std::uint64_t offset,
                                                 std::size_t size) {
  const TimePoint start_time = runtime.get_time();
  const ReadTracker::PendingRead pending_read(reads, start_time, size);
  Result<Buffer> bytes = co_await files.read_range(segment, offset, size, ReadMode::kUncached);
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
  const Result<std::uint64_t> free_bytes = co_await directory.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(free_bytes);
  budget.update_measurements(tables.get_total_segment_size(), tables.get_index_size(), *free_bytes);
  reclaimable_bytes = 0;
  for (const auto& [id, segment] : tables.segments.get_values()) {
    reclaimable_bytes += segment.size - std::min(segment.size, segment.live_bytes);
  }
  co_return Status();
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
