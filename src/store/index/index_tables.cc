#include "store/index/index_tables.h"

#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

// A write-back blocks the event loop, but a larger one amortizes the summaries and shard counters.
constexpr std::size_t kMaxDirtyEntryCount = 4096;
// A node that changes fewer entries than that per interval uses smaller write-backs.
constexpr Duration kEarlyWriteBackInterval = 500ms;
constexpr std::uint64_t kMaxDirtyMetadataBytes = 2 << 20;
constexpr std::uint64_t kMaxUnflushedRecordCount = 50'000;
constexpr std::uint64_t kMaxCacheBytes = 256 << 20;

std::size_t get_cache_size(const StoreOptions& options) {
  if (options.index_cache_bytes > 0) return options.index_cache_bytes;
  return std::min(options.capacity_bytes / 16, kMaxCacheBytes);
}

IndexHeader load_header(IndexReader& reader, DiskId disk, FailureLatch& failure) {
  std::optional<std::string> bytes;
  reader.read_value(NumericKey(KeyPrefix::kHeader), bytes);
  if (!bytes) return {.disk_id = disk};
  const auto index_header = decode_value<IndexHeader>(*bytes, failure);
  if (index_header.format_version == 0 || index_header.format_version > kLatestFeatureVersion ||
      index_header.disk_id != disk) {
    failure.set_error({ErrorCode::kCorruption,
                       fmt::format("index has format_version={} and disk_id={:016x}",
                                   index_header.format_version, to_integer(index_header.disk_id))});
  }
  return index_header;
}

}  // namespace

IndexTables::IndexTables(std::unique_ptr<Index> index, DiskId disk, const StoreOptions& options,
                         FailureLatch& failure)
    : reader(*index, failure),
      index_header(load_header(reader, disk, failure)),
      groups(reader, KeyPrefix::kGroup),
      segments(reader, KeyPrefix::kSegment),
      entries(reader, get_cache_size(options) / 32 * 21, to_integer(disk)),
      object_keys(reader, get_cache_size(options) / 32 * 9, to_integer(disk)),
      summaries(reader, get_cache_size(options) / 32 * 2),
      id_sets(reader),
      index_(std::move(index)),
      failure_(failure) {
  index_->set_cache_size(get_cache_size(options));
  for (const auto& [id, segment] : segments.get_values()) total_segment_size_ += segment.size;
  // An entry takes about four times as much memory as disk space.
  if (failure.has_failed() || index_->get_disk_bytes() > get_cache_size(options) / 4) return;
  entries.load_table({KeyPrefix::kEntry});
  object_keys.load_table(
      {KeyPrefix::kObjectKey, KeyPrefix::kUploadKey, KeyPrefix::kPartKey, KeyPrefix::kVersionKey});
  summaries.load_table();
}

void IndexTables::raise_format_version(FeatureVersion format) {
  // An index without an entry has nothing to count.
  if (format >= kFeatureVersion4 && max_entry_timestamp_us_ == 0)
    index_header.is_usage_counted = true;
  if (format <= index_header.format_version) return;
  // The rows have not changed since version 2, and a rewrite doubles the index until its
  // compaction.
  if (std::exchange(index_header.format_version, format) >= kFeatureVersion2) return;
  index_header.is_migrated = max_entry_timestamp_us_ == 0 && index_header.is_rebuilding;
}

const IdEntry& IndexTables::get_entry(GroupId group, const WriteId& id) {
  return entries.get_value(make_id_key(KeyPrefix::kEntry, group, id),
                           id.timestamp_us <= index_header.max_entry_timestamp_us);
}

IdEntry& IndexTables::modify_entry(GroupId group, const WriteId& id) {
  max_entry_timestamp_us_ = std::max(max_entry_timestamp_us_, id.timestamp_us);
  return entries.modify_value(make_id_key(KeyPrefix::kEntry, group, id),
                              id.timestamp_us <= index_header.max_entry_timestamp_us);
}

WriteRecord IndexTables::decode_record(const WriteEntry& write) {
  std::optional<WriteRecord> record = decode_write_record(write.encoded_record);
  if (record) return std::move(*record);
  failure_.set_error({ErrorCode::kCorruption, "the index has a malformed write record"});
  return {};
}

const ShardStatus* IndexTables::find_shard(GroupId group) const {
  const std::optional<ShardStatus>& shard = groups.get_value(group).shard;
  return shard ? &*shard : nullptr;
}

Status IndexTables::check_shard(ShardId shard) const {
  DODECA_RETURN_IF_ERROR(failure_.get_status());
  if (shard.slot >= kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "slot={} must be below {}", shard.slot,
                      kSlotCount);
  }
  const ShardStatus* status = find_shard(shard.group);
  if (status == nullptr || (status->id == shard && !status->is_being_removed)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "group={} slot={} is not accessible: stored_slot={} is_being_removed={}",
                    to_integer(shard.group), shard.slot, status->id.slot, status->is_being_removed);
}

void IndexTables::set_segment_size(SegmentId segment, std::uint64_t size) {
  const std::uint64_t old_size = std::exchange(segments.modify_value(segment).size, size);
  total_segment_size_ += size - old_size;
  if (size > old_size) unflushed_log_bytes_ += size - old_size;
}

void IndexTables::erase_segment(SegmentId segment) {
  set_segment_size(segment, 0);
  segments.erase_value(segment);
}

void IndexTables::add_live_bytes(SegmentId segment, std::uint64_t byte_count) {
  segments.modify_value(segment).live_bytes += byte_count;
}

void IndexTables::subtract_live_bytes(SegmentId segment, std::uint64_t byte_count) {
  decrease_counter(segments.modify_value(segment).live_bytes, byte_count, "live_bytes");
}

void IndexTables::decrease_counter(std::uint64_t& counter, std::uint64_t amount,
                                   std::string_view name) {
  if (amount <= counter) {
    counter -= amount;
    return;
  }
  failure_.set_error({ErrorCode::kCorruption,
                      fmt::format("index has {}={}, below amount={}", name, counter, amount)});
}

void IndexTables::move_record(RecordLocation& location, const RecordLocation& new_location) {
  if (location.size > 0) subtract_live_bytes(location.segment, location.size);
  location = new_location;
  if (location.size > 0) add_live_bytes(location.segment, location.size);
}

void IndexTables::trim_caches() {
  entries.trim_cache();
  object_keys.trim_cache();
  summaries.trim_cache();
}

void IndexTables::limit_memory() {
  if (is_write_back_due(1) && !index_->is_busy()) {
    // After kNoSpace the changes stay dirty, and is_write_back_blocked bounds them.
    std::ignore = write_back();
  }
  trim_caches();
}

void IndexTables::write_back_early(TimePoint now) {
  // All nodes fill at the same rate, and must not write back at the same time.
  const std::size_t threshold =
      kMaxDirtyEntryCount / 4 + to_integer(index_header.disk_id) % (kMaxDirtyEntryCount / 2);
  if (now < next_early_write_back_time_ || count_dirty_entries() < threshold || index_->is_busy())
    return;
  next_early_write_back_time_ = now + kEarlyWriteBackInterval;
  std::ignore = write_back();
}

bool IndexTables::is_write_back_late() const { return is_write_back_due(2) && index_->is_busy(); }

Task<> IndexTables::wait_for_write_back() {
  while (is_write_back_late()) co_await index_->wait_for_batch();
  limit_memory();
}

bool IndexTables::is_write_back_blocked() const {
  return has_write_back_failed_ && count_dirty_entries() >= 4 * kMaxDirtyEntryCount;
}

void IndexTables::advance_position(const RecordLocation& location, std::uint64_t end_offset) {
  index_header.position = {location.segment, end_offset};
  dirty_metadata_bytes_ += location.size;
  applied_metadata_bytes_ += location.size;
  ++unflushed_record_count_;
}

Task<Status> IndexTables::flush() {
  const Semaphore::Permit permit = co_await flush_mutex_.acquire();
  while (index_->is_busy()) co_await index_->wait_for_batch();
  unflushed_log_bytes_ = 0;
  unflushed_record_count_ = 0;
  ++index_header.flush_count;
  Status status = write_back();
  if (has_error_code(status, ErrorCode::kNoSpace)) {
    DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(co_await index_->flush()));
    while (index_->is_busy()) co_await index_->wait_for_batch();
    status = write_back();
  }
  DODECA_CO_RETURN_IF_ERROR(status);
  const IndexHeader header = index_header;
  const std::uint64_t metadata_bytes = applied_metadata_bytes_;
  DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(co_await index_->flush()));
  flushed_metadata_bytes_ = metadata_bytes;
  if (flush_marker_)
    DODECA_CO_RETURN_IF_ERROR(latch_fatal_error(co_await flush_marker_->record_flush(header)));
  flushed_segment_ = header.position.segment;
  co_return Status();
}

CompactableIndex* IndexTables::find_compactable_index() const {
  return dynamic_cast<CompactableIndex*>(index_.get());
}

Task<Result<std::uint64_t>> IndexTables::verify_next_index_file(std::uint64_t& file_number,
                                                                std::uint64_t& last_file_number) {
  CompactableIndex* index = find_compactable_index();
  if (index == nullptr) co_return 0;
  co_return co_await index->verify_next_file(file_number, last_file_number);
}

bool IndexTables::is_flush_due(std::uint64_t max_log_bytes) const {
  // All nodes fill at the same rate, and must not flush at the same time.
  const std::uint64_t percent = 100 - to_integer(index_header.disk_id) % 50;
  return unflushed_log_bytes_ * 100 >= max_log_bytes * percent ||
         unflushed_record_count_ * 100 >= kMaxUnflushedRecordCount * percent;
}

std::size_t IndexTables::count_dirty_entries() const {
  return entries.get_dirty_count() + object_keys.get_dirty_count();
}

bool IndexTables::is_write_back_due(std::size_t factor) const {
  return count_dirty_entries() >= factor * kMaxDirtyEntryCount ||
         dirty_metadata_bytes_ >= factor * kMaxDirtyMetadataBytes;
}

Status IndexTables::write_back() {
  // After a failed index read, the cached values may hold a part of a mutation.
  DODECA_RETURN_IF_ERROR(failure_.get_status());
  index_header.max_entry_timestamp_us = max_entry_timestamp_us_;
  IndexBatch batch;
  usage.collect_updates(batch);
  add_encoded_value(batch, NumericKey(KeyPrefix::kHeader), index_header);
  entries.collect_updates(batch);
  groups.collect_updates(batch);
  object_keys.collect_updates(batch);
  segments.collect_updates(batch);
  summaries.collect_updates(batch);
  id_sets.collect_updates(batch);
  const Status status = latch_fatal_error(reader.apply_batch(std::move(batch)));
  has_write_back_failed_ = !status;
  DODECA_RETURN_IF_ERROR(status);
  std::apply([](auto&... tables) { (tables.mark_clean(), ...); },
             std::tie(entries, groups, object_keys, segments, summaries, id_sets, usage));
  dirty_metadata_bytes_ = 0;
  return {};
}

Status IndexTables::latch_fatal_error(Status status) {
  if (!status && !has_error_code(status, ErrorCode::kNoSpace)) failure_.set_error(status.error());
  return status;
}

}  // namespace dodeca::store
