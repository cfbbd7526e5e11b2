#include "store/recovery.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/log/cold_segment.h"
#include "store/log/segment_scanner.h"

namespace dodeca::store {
namespace {

Task<Status> rewrite_segment_tail(SegmentScanner& scanner, std::uint64_t first_offset) {
  const Status status = co_await rewrite_file_tail(scanner.get_file(), first_offset);
  if (!has_error_code(status, ErrorCode::kIoError)) co_return status;
  const Result<Buffer> tail = co_await scanner.read_range(first_offset, scanner.get_file_size());
  DODECA_CO_RETURN_IF_ERROR(tail);
  if (!scanner.has_unreadable_pages()) co_return status;
  DODECA_CO_RETURN_IF_ERROR(co_await scanner.overwrite_range(first_offset, {*tail}));
  co_return co_await scanner.get_file().sync();
}

// A killed process may have left its last batch in the page cache, and only durable records may be
// visible. Every earlier batch was synced: by its writer, by the journal's recovery, or by this
// function in an earlier start. `segments` can end with empty ones that were created ahead.
Task<Status> persist_last_batch(SegmentFiles& files, IndexTables& tables,
                                std::vector<SegmentId> segments,
                                std::set<SegmentId>& damaged_segments) {
  const LogPosition start = tables.index_header.position;
  constexpr std::uint64_t kMaxTailBytes = kFileHeaderSize + kMaxBatchBytes + kMaxRecordSize;
  for (; !segments.empty() && segments.back() >= start.segment; segments.pop_back()) {
    // The scanner refuses the segment of another disk before anything is written to it.
    auto scanner = co_await SegmentScanner::open(files, segments.back(), 0, kRecoveryScanOptions);
    if (!scanner) {
      DODECA_CO_RETURN_IF_ERROR(co_await files.confirm_skip(scanner.error()));
      continue;
    }
    const std::uint64_t size = scanner->get_file_size();
    const std::uint64_t replay_offset = segments.back() == start.segment ? start.offset : 0;
    DODECA_CO_RETURN_IF_ERROR(co_await rewrite_segment_tail(
        *scanner, std::max(replay_offset, size - std::min(size, kMaxTailBytes))));
    // Such a page may have held blocks that the index already has.
    if (scanner->has_unreadable_pages() &&
        tables.segments.get_value(segments.back()).live_bytes > 0) {
      DODECA_CO_RETURN_IF_ERROR(co_await persist_segment_damage(tables, segments.back()));
      damaged_segments.insert(segments.back());
    }
    if (size > 0) break;
  }
  co_return Status();
}

// A full file system or a damaged inode can refuse the new name. The next start tries again.
Task<Status> quarantine_segment(SegmentFiles& files, SegmentId segment, std::string reason) {
  count_rare_path("start sets a segment aside");
  const Status status = co_await files.quarantine_segment(segment, std::move(reason));
  if (!has_error_code(status, ErrorCode::kNoSpace) && !has_error_code(status, ErrorCode::kIoError))
    co_return status;
  log_warning("cannot rename file={}: {}", format_segment_name(segment), status.error().message);
  co_return Status();
}

Task<Status> replay_segment(SegmentFiles& files, IndexTables& tables, LogApplier& applier,
                            LogPosition start) {
  auto scanner =
      co_await SegmentScanner::open(files, start.segment, start.offset, kRecoveryScanOptions);
  if (!scanner) {
    DODECA_CO_RETURN_IF_ERROR(co_await files.confirm_skip(scanner.error()));
    if (tables.segments.get_values().contains(start.segment)) co_return Status();
    co_return co_await quarantine_segment(files, start.segment, scanner.error().message);
  }
  tables.set_segment_size(start.segment, scanner->get_file_size());
  bool has_record = start.offset > 0;
  while (true) {
    auto next = co_await scanner->read_next_record();
    DODECA_CO_RETURN_IF_ERROR(next);
    if (!*next) break;
    has_record = true;
    ScannedRecord& scanned = **next;
    // A power loss can tear the blocks of a record whose metadata is intact.
    const auto blocks = co_await scanner->verify_blocks(scanned);
    DODECA_CO_RETURN_IF_ERROR(blocks);
    // A mutation that was refused when it was first applied is refused again.
    std::ignore =
        applier.apply_record(scanned.record, scanned.location, scanned.end_offset,
                             {blocks->intact_extents.begin(), blocks->intact_extents.end()});
    tables.limit_memory();
  }
  if (scanner->get_skipped_bytes() == 0) co_return Status();
  count_rare_path("replay skips a torn or corrupt record");
  log_warning("skipped torn or corrupt log records: file={} skipped_bytes={}",
              format_segment_name(start.segment), scanner->get_skipped_bytes());
  if (has_record) co_return Status();
  tables.erase_segment(start.segment);
  co_return co_await quarantine_segment(files, start.segment,
                                        "it has no intact record of this disk");
}

// The index forgets a segment only after its deletion is durable, so no crash leaves such a file.
Task<Status> handle_unknown_segment(SegmentFiles& files, SegmentId segment) {
  const auto scanner = co_await SegmentScanner::open(files, segment, 0);
  if (!has_error_code(scanner, ErrorCode::kIoError)) DODECA_CO_RETURN_IF_ERROR(scanner);
  co_return co_await quarantine_segment(files, segment, "the index has no reference to it");
}

// The log may be older than the cold segment, newer, or lost. It decides which shards exist
// wherever it knows the group. A block depends only on its blob, slot and row, so it suits any
// generation.
Task<Status> adopt_cold_entry(SegmentFiles& files, IndexTables& tables, LogApplier& applier,
                              ColdEntry entry) {
  LogRecord& record = entry.record;
  if (record.is_retained_copy()) co_return Status();
  const GroupEntry& group = tables.groups.get_value(record.shard.group);
  if (group.location.size > 0 || (group.shard && group.shard->write_count > 0)) {
    record.generation = std::min(record.generation, group.generation);
  }
  auto& mutation = std::get<BlocksMutation>(record.mutation);
  record.is_relocation = mutation.requires_link = false;
  std::vector<Extent> extents{entry.extent};
  const RowRun& rows = entry.extent.rows;
  const IdEntry& stored = tables.get_entry(record.shard.group, mutation.blob);
  if (stored.is_empty() && !tables.index_header.is_rebuilding) co_return Status();
  if (!clip_stored_extents(stored.blob.extents, rows.first_row, rows.get_end_row()).empty()) {
    // The other copy may be the repair of this one.
    const Result<Buffer> bytes = co_await files.read_range(
        entry.extent.segment, entry.extent.offset, rows.get_stored_size(), ReadMode::kCached);
    if (has_error_code(bytes, ErrorCode::kUnavailable)) co_return Failure(bytes.error());
    const DecodedExtent decoded =
        decode_extent(mutation.blob, record.shard.slot, entry.extent, bytes.value_or(Buffer()));
    // A row without another copy is kept even if this read has failed.
    ExtentList adopted_extents{entry.extent};
    for (const Extent& other : tables.get_entry(record.shard.group, mutation.blob).blob.extents) {
      if (!other.is_quarantined) erase_rows(adopted_extents, other.rows);
    }
    for (const Extent& intact : decoded.intact_extents) insert_extent(adopted_extents, intact);
    extents.assign(adopted_extents.begin(), adopted_extents.end());
  }
  applier.apply_cold_record(record, extents);
  tables.limit_memory();
  co_return Status();
}

// In a rebuild, blocks that no write links become unlinked blobs, which wait for their records or
// their collection.
Task<Status> adopt_cold_segment(SegmentFiles& files, IndexTables& tables, LogApplier& applier,
                                SegmentId segment) {
  count_rare_path("start adopts a cold segment");
  auto entries = co_await read_cold_entries(files, segment);
  if (!entries) {
    if (entries.error().code != ErrorCode::kCorruption)
      DODECA_CO_RETURN_IF_ERROR(co_await files.confirm_skip(entries.error()));
    co_return co_await quarantine_segment(files, segment, entries.error().message);
  }
  for (ColdEntry& entry : *entries)
    DODECA_CO_RETURN_IF_ERROR(co_await adopt_cold_entry(files, tables, applier, std::move(entry)));
  const auto file = co_await files.open_segment(segment);
  DODECA_CO_RETURN_IF_ERROR(file);
  const Result<std::uint64_t> size = co_await (*file)->get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  // Last, so that a start that is interrupted before it repeats the adoption.
  tables.set_segment_size(segment, *size);
  co_return Status();
}

}  // namespace

Task<Status> persist_segment_damage(IndexTables& tables, SegmentId segment) {
  const SegmentEntry entry = tables.segments.get_value(segment);
  if (entry.live_bytes == 0 || entry.is_damaged) co_return Status();
  tables.segments.modify_value(segment).is_damaged = true;
  co_return co_await tables.flush();
}

Task<Result<std::set<SegmentId>>> mark_damaged_segments(SegmentFiles& files, IndexTables& tables) {
  std::set<SegmentId> segments;
  for (const auto& [id, segment] : tables.segments.get_values()) {
    if (segment.live_bytes == 0) continue;
    const auto file = co_await files.open_segment(id);
    if (has_error_code(file, ErrorCode::kIoError)) {
      log_warning("file={} is unreadable: {}", format_segment_name(id), file.error().message);
      segments.insert(id);
      tables.segments.modify_value(id).is_damaged = true;
      continue;
    }
    if (!file && !has_error_code(file, ErrorCode::kNotFound)) co_return Failure(file.error());
    Result<std::uint64_t> size = 0;
    if (file) size = co_await (*file)->get_size();
    DODECA_CO_RETURN_IF_ERROR(size);
    if (*size >= segment.size && !segment.is_damaged) continue;
    log_warning("file={} is missing or truncated: size={} expected_size={} is_damaged={}",
                format_segment_name(id), *size, segment.size, segment.is_damaged);
    segments.insert(id);
    if (!file) files.mark_missing(id);
    tables.segments.modify_value(id).is_damaged = true;
    // A cold segment that has returned keeps the size 0 until its adoption.
    tables.set_segment_size(id, std::min(*size, segment.size));
  }
  co_return segments;
}

Task<Status> replay_log(SegmentFiles& files, IndexTables& tables, LogApplier& applier,
                        std::set<SegmentId>& damaged_segments) {
  auto segments = co_await files.list_segments();
  DODECA_CO_RETURN_IF_ERROR(segments);
  const std::vector cold_segments(std::ranges::find_if(*segments, is_cold_segment),
                                  segments->end());
  segments->resize(segments->size() - cold_segments.size());
  if (tables.index_header.is_rebuilding && !segments->empty()) {
    log_warning("rebuilding the index from the log: segment_count={}", segments->size());
  }
  const LogPosition start = tables.index_header.position;
  DODECA_CO_RETURN_IF_ERROR(
      co_await persist_last_batch(files, tables, *segments, damaged_segments));
  SegmentId unused_segment = start.offset == 0 ? start.segment : get_next_segment(start.segment);
  for (const SegmentId segment : *segments) {
    if (segment >= start.segment) {
      DODECA_CO_RETURN_IF_ERROR(co_await replay_segment(
          files, tables, applier, segment == start.segment ? start : LogPosition{segment, 0}));
      unused_segment = get_next_segment(segment);
    } else if (!tables.segments.get_values().contains(segment)) {
      DODECA_CO_RETURN_IF_ERROR(co_await handle_unknown_segment(files, segment));
    }
  }
  tables.index_header.position = {std::max(unused_segment, files.get_layout().first_fast_segment),
                                  0};
  for (const SegmentId segment : cold_segments) {
    if (tables.segments.get_value(segment).size > 0) continue;
    DODECA_CO_RETURN_IF_ERROR(co_await adopt_cold_segment(files, tables, applier, segment));
  }
  if (tables.index_header.is_rebuilding) applier.finish_rebuild();
  co_return Status();
}

}  // namespace dodeca::store
