#include "store/segment_store.h"

#include "common/log.h"
#include "store/index/batch_prefetch.h"
#include "store/index/index_queries.h"
#include "store/index/migration.h"
#include "store/index/mutation_reads.h"
#include "store/index/staged_expiry_set.h"
#include "store/index/staged_ticket_set.h"
#include "store/index/upload_parts.h"
#include "store/recovery.h"
#include "store/space/compaction.h"
#include "store/space/reclamation.h"
#include "store/unreadable_index.h"

namespace dodeca::store {
namespace {

constexpr std::uint64_t kMaxQueuedClientBytes = 64 << 20;
// A small record's request occupies several times its encoded size while it waits.
constexpr std::size_t kMaxQueuedClientRecordCount = 16384;
constexpr std::uint64_t kMaxQueuedBackgroundBytes = 16 << 20;
// With more queued bytes, streamed blocks wait for their sync, which slows their sender.
constexpr std::uint64_t kMaxWriteBehindBytes = 8 << 20;
// The largest record with blocks that a gateway sends: two blocks, and a head with the key.
constexpr std::uint64_t kMaxClientRecordSize = 2 * kMaxBlockSize + kPageSize;
constexpr std::size_t kMaxPrefetchedRecordCount = 256;
// Bounds the replay after a crash.
constexpr std::uint64_t kMaxUnflushedLogBytes = 256 << 20;

Status validate_blob(const BlobReference& blob) {
  if (blob.size > 0 && blob.size <= kMaxBlobSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "blob size={} must be in [1, {}]", blob.size,
                    kMaxBlobSize);
}

Status validate_write(const WriteRecord& record) {
  if (record.is_saved && !record.version) {
    return make_error(ErrorCode::kInvalidArgument, "is_saved=true requires a version");
  }
  for (const BlobReference& blob : record.blobs) DODECA_RETURN_IF_ERROR(validate_blob(blob));
  return {};
}

Status validate_blocks(const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    if (block.data.empty() || block.data.size() > kMaxBlockSize ||
        block.row >= get_row_count(kMaxBlobSize)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "block row={} must be below {} and size={} must be in [1, {}]", block.row,
                        get_row_count(kMaxBlobSize), block.data.size(), kMaxBlockSize);
    }
  }
  return {};
}

Task<Result<PutWriteResult>> wait_for_write(Future<Result<MutationResult>> mutation) {
  Result<MutationResult> result = co_await mutation;
  DODECA_CO_RETURN_IF_ERROR(result);
  co_return std::move(result->write);
}

}  // namespace

Task<Status> SegmentStore::start() {
  DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
  DODECA_CO_RETURN_IF_ERROR(co_await context_.files.open_identity_files());
  DODECA_CO_RETURN_IF_ERROR(co_await context_.files.raise_format_version(kMinWrittenFormatVersion));
  DODECA_CO_RETURN_IF_ERROR(co_await tables_.attach_flush_marker(context_.directory));
  context_.quarantine_observer = [this](ShardId shard, const BlobId& blob) {
    rechecker_.schedule_blob(shard, blob, QuarantineRechecker::kMaxAttemptCount);
  };
  tables_.raise_format_version(get_format_version());
  DODECA_CO_RETURN_IF_ERROR(co_await journal_.open(
      context_.runtime, context_.budget.get_journal_size(),
      [this](SegmentId segment) { return persist_segment_damage(tables_, segment); }));
  auto damaged_segments = co_await mark_damaged_segments(context_.files, tables_);
  DODECA_CO_RETURN_IF_ERROR(damaged_segments);
  DODECA_CO_RETURN_IF_ERROR(
      co_await replay_log(context_.files, tables_, context_.applier, *damaged_segments));
  if (context_.slow_tier) DODECA_CO_RETURN_IF_ERROR(co_await prepare_slow_tier());
  co_await resume_suspended_quarantines(context_);
  context_.applier.take_changed_groups();
  // kNoSpace is tolerated, so that a full node can start.
  std::ignore = co_await tables_.flush();
  DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
  DODECA_CO_RETURN_IF_ERROR(co_await context_.measure_space());
  log_.emplace(context_.runtime, context_.directory, context_.files, journal_,
               static_cast<LogListener&>(*this), context_.failure,
               tables_.index_header.position.segment, context_.budget.get_segment_size());
  admission_.emplace(context_, *log_);
  if (!damaged_segments->empty())
    tasks_.spawn(repair_damaged_segments(context_, *log_, *damaged_segments));
  tasks_.spawn(report_failure());
  tasks_.spawn(run_space_checks());
  tasks_.spawn(run_flushes());
  tasks_.spawn(run_removals());
  tasks_.spawn(run_part_removals(find_closed_upload(tables_).has_value()));
  tasks_.spawn(migrate_index_rows(context_.runtime, tables_));
  tasks_.spawn(run_reclamation(context_, *log_));
  co_return Status();
}

Task<Status> SegmentStore::raise_format_version(FeatureVersion version) {
  if (version <= get_format_version()) co_return Status();
  DODECA_CO_RETURN_IF_ERROR(co_await context_.files.raise_format_version(version));
  tables_.raise_format_version(version);
  co_return Status();
}

Task<Status> SegmentStore::close() {
  is_closed_ = true;
  tasks_.cancel_all();
  rechecker_.stop_rechecks();
  tasks_.spawn(report_failure());
  removal_finished_.notify_all();
  admission_->close();
  const Status copy_status = co_await compact_unlinked_segments(context_, *log_);
  DODECA_CO_RETURN_IF_ERROR(co_await log_->close());
  co_await index_retained_blobs();
  tables_.index_header.position = {log_->get_unused_segment(), 0};
  const Status status = co_await tables_.flush();
  DODECA_CO_RETURN_IF_ERROR(copy_status);
  // After kNoSpace, the next start replays the log from the position of the flushed index.
  co_return has_error_code(status, ErrorCode::kNoSpace) ? Status() : status;
}

StoreUsage SegmentStore::get_usage() const {
  const std::uint64_t used_bytes = context_.get_used_bytes();
  const SpaceBudget& budget = context_.get_total_budget();
  const auto lacks_room = [](const SpaceBudget& limits, std::uint64_t size) {
    return size + kMaxClientRecordSize > limits.get_limit(SpaceClass::kClientBlocks);
  };
  // A fast directory that is being emptied only delays writes.
  const bool is_full =
      lacks_room(budget, used_bytes) ||
      (!context_.is_reclaiming && lacks_room(context_.budget, context_.get_log_directory_bytes()));
  return {used_bytes,
          std::max(log_->get_stall_duration(),
                   context_.reads.get_stall_duration(context_.runtime.get_time())),
          is_full,
          log_->get_client_bytes(),
          std::min(context_.reclaimable_bytes, used_bytes),
          budget.get_capacity(),
          budget.get_limit(SpaceClass::kClientBlocks),
          context_.slow_tier ? context_.get_log_directory_bytes() : 0,
          context_.file_system_free_bytes,
          is_full ? context_.runtime.get_time() - last_room_time_ : Duration(),
          context_.budget.get_index_margin()};
}

Status SegmentStore::check_disk() {
  if (const Status status = context_.files.verify_directory(); !status) {
    context_.failure.set_error(status.error());
  }
  // The copy starts one check later, so a directory that is being removed gets no new file.
  if (!context_.list_live_unlinked_segments().empty()) context_.request_reclamation();
  context_.files.detect_unlinked_segments();
  log_->check_journal();
  if (!get_usage().is_full) last_room_time_ = context_.runtime.get_time();
  space_check_due_.notify_all();
  return context_.failure.get_status();
}

std::vector<ShardId> SegmentStore::list_shards() const {
  std::vector<ShardId> shards;
  for (const auto& [id, group] : tables_.groups.get_values()) {
    if (group.shard) shards.push_back(group.shard->id);
  }
  return shards;
}

Task<Status> SegmentStore::set_marks(ShardId shard, ShardMarks marks) {
  DODECA_CO_RETURN_IF_ERROR(co_await submit_record(
      {.shard = shard, .mutation = ShardMutation{marks}}, {}, WriteOptions{}));
  co_return Status();
}

Task<Status> SegmentStore::remove_shard(ShardId shard) {
  if (!is_being_removed(shard.group) || find_shard(shard.group)->id != shard) {
    DODECA_CO_RETURN_IF_ERROR(co_await submit_record(
        {.shard = shard, .generation = 1, .mutation = ShardMutation{}}, {}, WriteOptions{}));
  }
  while (is_being_removed(shard.group)) {
    DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
    if (is_closed_) co_return make_error(ErrorCode::kUnavailable, "the store is closed");
    co_await removal_finished_.wait();
  }
  co_return context_.failure.get_status();
}

Task<Result<PutWriteResult>> SegmentStore::put_write(ShardId shard, WriteRecord record,
                                                     std::vector<Block> blocks,
                                                     WriteOptions options) {
  return wait_for_write(submit_write(shard, std::move(record), blocks, options));
}

Future<Result<MutationResult>> SegmentStore::submit_write(ShardId shard, WriteRecord&& record,
                                                          const std::vector<Block>& blocks,
                                                          WriteOptions options) {
  if (const Status status = validate_write(record); !status) {
    return make_completed_mutation(Failure(status.error()));
  }
  return submit_record({.shard = shard, .mutation = WriteMutation{std::move(record)}}, blocks,
                       options);
}

Task<Result<std::uint64_t>> SegmentStore::put_blocks(ShardId shard, BlobId blob,
                                                     std::vector<Block> blocks,
                                                     PutBlocksOptions options) {
  if (context_.slow_tier && options.write.is_background()) co_await wait_for_demotion();
  const Result<MutationResult> result = co_await submit_record(
      {.shard = shard,
       .mutation = BlocksMutation{blob, options.begin_epoch, options.requires_link,
                                  options.placement_hash, options.purpose}},
      blocks, options.write);
  DODECA_CO_RETURN_IF_ERROR(result);
  co_return result->added_bytes;
}

Result<ExtentList> SegmentStore::begin_read(ShardId shard, BlobId blob, RowIndex first_row,
                                            RowIndex row_count, bool skips_renewal) {
  DODECA_RETURN_IF_ERROR(tables_.check_shard(shard));
  const ExtentList* retained_extents = skips_renewal
                                           ? context_.retained_blobs.find_blob(shard.group, blob)
                                           : context_.retained_blobs.renew_blob(shard.group, blob);
  if (row_count == 0) return ExtentList();
  DODECA_RETURN_IF_ERROR(context_.reads.check_admission());
  ++context_.request_count;
  const std::uint64_t end_row = std::uint64_t{first_row} + row_count;
  tables_.trim_caches();
  ExtentList extents =
      clip_stored_extents(tables_.get_entry(shard.group, blob).blob.extents, first_row, end_row);
  DODECA_RETURN_IF_ERROR(context_.failure.get_status());
  if (retained_extents != nullptr) {
    for (const Extent& extent :
         std::exchange(extents, clip_extents(*retained_extents, first_row, end_row))) {
      insert_extent(extents, extent);
    }
    for (const Extent& extent : *retained_extents)
      erase_rows(extents, extent.rows, /*is_quarantined=*/true);
  }
  return extents;
}

Task<Result<std::vector<Block>>> SegmentStore::read_blocks(ShardId shard, BlobId blob,
                                                           RowIndex first_row, RowIndex row_count,
                                                           TimePoint deadline) {
  while (prefetches_.contains_row(blob, first_row) &&
         co_await prefetches_.finished.wait_until(context_.runtime, deadline)) {
  }
  Result<ExtentList> extents = co_await run_lookups_before(
      context_.runtime, deadline, [&] { return begin_read(shard, blob, first_row, row_count); });
  DODECA_CO_RETURN_IF_ERROR(extents);
  if (context_.slow_tier)
    co_return co_await read_and_promote(shard, blob, std::move(*extents), deadline);
  co_return co_await context_.read_extents(shard, blob, std::move(*extents), ReadMode::kCached,
                                           deadline);
}

std::vector<StoredRun> SegmentStore::map_cached_blocks(ShardId shard, BlobId blob,
                                                       RowIndex first_row, RowIndex row_count) {
  std::vector<StoredRun> runs;
  RowIndex missing_row_count = row_count;
  ExtentList extents;
  const auto find_extents = [&] {
    extents = begin_read(shard, blob, first_row, row_count).value_or(ExtentList());
  };
  if (!tables_.reader.try_step(std::ref(find_extents))) return runs;
  for (const Extent& extent : extents) {
    if (extent.is_quarantined) break;
    Buffer bytes = context_.files.map_cached_extent(extent);
    if (bytes.empty()) break;
    runs.push_back({extent.rows.first_row, extent.rows.block_size, std::move(bytes)});
    missing_row_count -= extent.rows.row_count;
  }
  if (missing_row_count > 0) runs.clear();
  if (context_.slow_tier && !runs.empty()) context_.slow_tier->recent_reads.insert_blob(blob);
  return runs;
}

template <class Query, class... Args>
auto SegmentStore::run_query(ShardId shard, Query query, Args&&... arguments)
    -> Result<std::invoke_result_t<Query, IndexTables&, GroupId, Args...>> {
  DODECA_RETURN_IF_ERROR(tables_.check_shard(shard));
  auto result = query(tables_, shard.group, std::forward<Args>(arguments)...);
  if constexpr (std::is_same_v<decltype(result), std::optional<StoredWrite>>) {
    if (result && context_.has_suspect_rows(shard.group, result->record))
      result->has_pieces = false;
  }
  tables_.trim_caches();
  DODECA_RETURN_IF_ERROR(context_.failure.get_status());
  return result;
}

bool SegmentStore::has_discarded_rows(ShardId shard, const BlobId& blob) {
  const auto query = [&](IndexTables& tables, GroupId group) {
    return tables.get_entry(group, blob).blob.has_discarded_rows;
  };
  return run_query(shard, query).value_or(false);
}

Result<bool> SegmentStore::is_blob_in_use(ShardId shard, const BlobId& blob) {
  return run_query(shard, [&](IndexTables& tables, GroupId group) {
    const BlobEntry& entry = tables.get_entry(group, blob).blob;
    return entry.is_linked() || !entry.extents.empty() ||
           context_.retained_blobs.find_blob(group, blob) != nullptr;
  });
}

Result<std::vector<RowIndex>> SegmentStore::find_missing_rows(ShardId shard,
                                                              const BlobReference& blob) {
  DODECA_RETURN_IF_ERROR(validate_blob(blob));
  return run_query(shard, [&](IndexTables& tables, GroupId group) {
    // The other owners may be unable to replace these rows.
    if (tables.get_entry(group, blob.id).blob.has_quarantined_rows())
      rechecker_.schedule_blob(shard, blob.id, /*attempt_count=*/1);
    std::vector<RowIndex> rows;
    std::ranges::merge(query_missing_rows(tables, group, blob),
                       context_.find_suspect_rows(group, blob.id), std::back_inserter(rows));
    return rows;
  });
}

void SegmentStore::look_up_write_effects(ShardId shard, const WriteRecord& record) {
  tables_.trim_caches();
  preload_write(tables_, shard.group, record);
}

Result<KeyState> SegmentStore::find_key_state(ShardId shard, const ObjectKey& key) {
  return run_query(shard, query_key_state, key);
}

Result<std::optional<StoredWrite>> SegmentStore::find_highest_version(ShardId shard,
                                                                      const ObjectKey& key) {
  return run_query(shard, query_highest_version, key);
}

Result<std::optional<StoredWrite>> SegmentStore::find_saved_version(ShardId shard,
                                                                    const ObjectKey& key) {
  return run_query(shard, query_saved_version, key);
}

Result<std::optional<StoredWrite>> SegmentStore::find_write(ShardId shard, const WriteId& id) {
  return run_query(shard, query_write, id);
}

Result<std::vector<WriteSummary>> SegmentStore::list_writes(ShardId shard, const WriteId& first_id,
                                                            std::size_t max_count) {
  return run_query(shard, query_writes, first_id, 0, max_count);
}

Result<std::vector<WriteId>> SegmentStore::list_incomplete_writes(ShardId shard,
                                                                  const WriteId& first_id,
                                                                  std::size_t max_count) {
  return run_query(shard, query_incomplete_writes, first_id, max_count,
                   context_.applier.get_incomplete_lower_bound(shard.group));
}

Result<std::vector<WriteSummary>> SegmentStore::list_leaf_writes(ShardId shard,
                                                                 const WriteId& first_id,
                                                                 std::size_t max_count) {
  return run_query(shard, query_writes, first_id, kLeafLevel, max_count);
}

Result<std::vector<UnlinkedBlob>> SegmentStore::list_unlinked_blobs(ShardId shard,
                                                                    const UnlinkedBlob& first,
                                                                    std::size_t max_count) {
  return run_query(shard, query_unlinked_blobs, first, max_count);
}

Result<std::vector<GarbageWrite>> SegmentStore::list_garbage_writes(ShardId shard,
                                                                    const GarbageWrite& first,
                                                                    std::size_t max_count) {
  return run_query(shard, query_garbage_writes, first, max_count);
}

Result<std::vector<WriteRecord>> SegmentStore::list_staged_expiries(ShardId shard,
                                                                    BucketId bucket) {
  return run_query(shard, query_staged_expiries, bucket);
}

Result<std::vector<VersionId>> SegmentStore::list_staged_tickets(ShardId shard,
                                                                 const ObjectKey& key,
                                                                 const VersionId& min_ticket) {
  return run_query(shard, query_staged_tickets, key, min_ticket);
}

Result<std::vector<RangeSummary>> SegmentStore::list_child_summaries(ShardId shard,
                                                                     SummaryRange parent) {
  if (parent.level >= kLeafLevel) {
    return make_error(ErrorCode::kInvalidArgument, "parent level={} must be below {}", parent.level,
                      kLeafLevel);
  }
  return run_query(shard, query_child_summaries, parent);
}

Status SegmentStore::scan_versions(
    BucketId bucket, KeyKind kind, std::string_view first_name,
    const std::function<bool(GroupId, const StoredWrite&)>& visitor) {
  query_versions(tables_, make_object_key_range(bucket, kind, first_name), visitor);
  tables_.trim_caches();
  return context_.failure.get_status();
}

Status SegmentStore::scan_version_summaries(
    BucketId bucket, KeyKind kind, std::string_view first_name,
    const std::function<bool(GroupId, VersionSummary&&)>& visitor,
    const std::function<bool(GroupId, std::string)>& skip_key) {
  query_version_summaries(tables_, make_object_key_range(bucket, kind, first_name), visitor,
                          skip_key);
  tables_.trim_caches();
  return context_.failure.get_status();
}

Task<> SegmentStore::prepare_batch(std::vector<const LogRecord*> records) {
  if (tables_.is_write_back_late()) co_await tables_.wait_for_write_back();
  // The rows of a larger batch would leave the CPU's cache before their use.
  const auto first_records =
      std::span(records).first(std::min(records.size(), kMaxPrefetchedRecordCount));
  if (context_.prefetch_observer) {
    for (const LogRecord* record : first_records) context_.prefetch_observer(record->shard.group);
  }
  prefetch_rows(tables_, first_records);
  const auto load_records = [&] {
    MutationLoader loader(tables_);
    for (const LogRecord* record : records) loader.load_log_record(*record);
  };
  if (tables_.reader.try_step(load_records)) co_return;
  co_await tables_.reader.finish_urgent_step(load_records, [this] { log_->record_progress(); });
}

void SegmentStore::set_segment_size(SegmentId segment, std::uint64_t size) {
  tables_.set_segment_size(segment, size);
}

Result<MutationResult> SegmentStore::apply_record(const LogRecord& record,
                                                  const RecordLocation& location,
                                                  std::uint64_t end_offset) {
  const GroupId group = record.shard.group;
  const std::vector<Extent> extents = locate_blocks(record, location);
  const bool has_sealed_segment = location.offset == kFileHeaderSize;
  const auto get_root_hash = [&] {
    const ShardStatus* shard = find_shard(group);
    return shard != nullptr ? shard->root_hash : 0;
  };
  HashChange change{record.find_id() != nullptr ? record.find_id()->timestamp_us : 0,
                    get_root_hash()};
  const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
  if (mutation != nullptr && mutation->write.is_saved && !record.is_relocation &&
      context_.saved_key_observer) {
    context_.saved_key_observer(group, mutation->write.key);
  }
  auto result = context_.applier.apply_record(record, location, end_offset, extents);
  if (record.is_relocation && !extents.empty()) {
    context_.retained_blobs.relocate_blob(group, *record.find_id(), extents);
  }
  if (const auto* blocks = std::get_if<BlocksMutation>(&record.mutation);
      blocks != nullptr && !blocks->requires_link && !record.is_relocation) {
    last_room_time_ = context_.runtime.get_time();
  }
  if (result && mutation != nullptr && context_.has_suspect_rows(group, mutation->write))
    result->write.has_pieces = false;
  change.new_hash = get_root_hash();
  if (mutation != nullptr) change.begin_epoch = mutation->write.begin_epoch;
  change.is_incomplete_link = result && mutation != nullptr && !result->write.has_pieces &&
                              has_linked_blobs(mutation->write);
  if (mutation != nullptr && has_linked_blobs(mutation->write))
    change.link = {mutation->write.id, !mutation->write.version};
  if (change.new_hash != change.old_hash && context_.hash_observer) {
    context_.hash_observer(group, change);
  }
  if (context_.slow_tier) count_full_blocks(extents);
  if (has_sealed_segment) {
    context_.is_reclaiming = true;
    context_.request_reclamation();
  }
  if (is_being_removed(group)) removal_started_.notify_all();
  return result;
}

void SegmentStore::finish_batch(bool is_disk_full) {
  if (is_disk_full || !context_.list_live_unlinked_segments().empty())
    context_.request_reclamation();
  if (is_flush_due()) flush_due_.notify_all();
  tables_.limit_memory();
  tables_.write_back_early(context_.runtime.get_time());
  context_.notify_observer();
}

Future<Result<MutationResult>> SegmentStore::submit_record(LogRecord&& record,
                                                           const std::vector<Block>& blocks,
                                                           WriteOptions options) {
  Result<EncodedRecord> encoded = prepare_record(record, blocks, options);
  if (!encoded) return make_completed_mutation(Failure(encoded.error()));
  if (options.sync == SyncPolicy::kStreamed &&
      log_->get_queued_bytes(options.urgency) >= kMaxWriteBehindBytes) {
    options.sync = SyncPolicy::kImmediate;
  }
  context_.request_count += is_client_write(options);
  return admission_->submit_record(std::move(record), std::move(*encoded), options);
}

Result<EncodedRecord> SegmentStore::prepare_record(LogRecord& record,
                                                   const std::vector<Block>& blocks,
                                                   WriteOptions options) {
  DODECA_RETURN_IF_ERROR(tables_.check_shard(record.shard));
  DODECA_RETURN_IF_ERROR(validate_blocks(blocks));
  record.generation += tables_.groups.get_value(record.shard.group).generation;
  EncodedRecord encoded = encode_record(record, blocks, get_format_version());
  DODECA_RETURN_IF_ERROR(check_queue_bounds(encoded, options));
  return encoded;
}

Status SegmentStore::check_queue_bounds(const EncodedRecord& encoded, WriteOptions options) const {
  if (is_closed_) return make_error(ErrorCode::kUnavailable, "the store is closed");
  if (encoded.head_size > kMaxMetadataSize || encoded.total_size > kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "record head_size={} must be at most {} and total_size={} at most {}",
                      encoded.head_size, kMaxMetadataSize, encoded.total_size, kMaxRecordSize);
  }
  const std::uint64_t max_queued_bytes =
      options.is_background() ? kMaxQueuedBackgroundBytes : kMaxQueuedClientBytes;
  const std::uint64_t queued_bytes =
      log_->get_queued_bytes(options.urgency) + admission_->get_waiting_bytes();
  if (queued_bytes >= max_queued_bytes) {
    return make_error(ErrorCode::kOverloaded, "log queue is full: queued_bytes={} limit={}",
                      queued_bytes, max_queued_bytes);
  }
  if (!options.is_background() &&
      log_->get_queued_client_record_count() + admission_->get_waiting_count() >=
          kMaxQueuedClientRecordCount) {
    return make_error(ErrorCode::kOverloaded, "log queue is full: record_count={}",
                      kMaxQueuedClientRecordCount);
  }
  return {};
}

bool SegmentStore::is_flush_due() const {
  return tables_.is_flush_due(
      std::min(kMaxUnflushedLogBytes, 4 * context_.budget.get_segment_size()));
}

bool SegmentStore::is_being_removed(GroupId group) const {
  const ShardStatus* shard = find_shard(group);
  return shard != nullptr && shard->is_being_removed;
}

Task<> SegmentStore::run_flushes() {
  while (true) {
    while (!is_flush_due()) co_await flush_due_.wait();
    if (const Status status = co_await tables_.flush(); !status) {
      log_warning("index flush failed: {}", status.error().message);
    }
    context_.request_reclamation();
  }
}

// Other programs can fill and free the file system at any time.
Task<> SegmentStore::run_space_checks() {
  while (true) {
    co_await space_check_due_.wait();
    if (context_.failure.has_failed()) co_return;
    Status status = co_await context_.reserve_file.adjust_allocation();
    if (status) status = co_await context_.measure_space();
    if (!status) log_debug("space check failed: {}", status.error().message);
    const auto is_dead = [&](SegmentId id) {
      return tables_.segments.get_value(id).live_bytes == 0;
    };
    if (get_usage().is_full || std::ranges::any_of(context_.segments_held_by_quarantine, is_dead))
      context_.request_reclamation();
  }
}

Task<> SegmentStore::run_removals() {
  while (!context_.failure.has_failed()) {
    const std::vector<ShardId> shards = list_shards();
    const auto shard =
        std::ranges::find_if(shards, [&](ShardId id) { return is_being_removed(id.group); });
    if (shard == shards.end()) {
      co_await removal_started_.wait();
      continue;
    }
    const auto step = [&] { return context_.applier.advance_removal(shard->group); };
    while (!co_await tables_.run_step(step)) co_await wait_for_next_removal_step();
    removal_finished_.notify_all();
    context_.request_reclamation();
  }
}

Task<> SegmentStore::report_failure() {
  Error error = co_await context_.failure.wait_for_error();
  log_error("the store has stopped: {}", error.message);
  removal_finished_.notify_all();
  const bool is_corrupt = error.code == ErrorCode::kCorruption;
  if ((is_corrupt || is_index_unreadable(error)) && context_.files.verify_directory()) {
    // If this fails, the next process detects the damage again.
    std::ignore = co_await replace_file(
        context_.directory, is_corrupt ? kRebuildIndexFileName : kVerifyIndexFileName, {});
  }
  reported_failure_.set_error(std::move(error));
}

}  // namespace dodeca::store
