// The operations of SegmentStore that verify the disk.

#include "common/log.h"
#include "store/log/extent_runs.h"
#include "store/log/segment_scanner.h"
#include "store/segment_store.h"
#include "store/space/compaction.h"
#include "store/unreadable_index.h"

namespace dodeca::store {
namespace {

// One read covers two extents with less than this between them.
constexpr std::uint64_t kMaxGapSize = 128 << 10;
constexpr std::size_t kRowsPerStep = 128;  // Of the index, or records of the log.

struct BlobExtent {
  std::size_t blob_index = 0;
  ShardId shard;
  BlobId blob;
  Extent extent;

  std::uint64_t get_end_offset() const { return extent.offset + extent.rows.get_stored_size(); }
};

// Reads the sorted `extents` in long runs, and returns those that may be damaged: the failure of a
// run's read can belong to another extent.
Task<Result<std::vector<BlobExtent>>> find_suspect_extents(StoreContext& context,
                                                           std::span<const BlobExtent> extents,
                                                           WorkClass work_class) {
  std::vector<BlobExtent> suspects;
  while (!extents.empty()) {
    const std::span<const BlobExtent> run = take_extent_run(extents, kMaxGapSize);
    extents = extents.subspan(run.size());
    const Extent& first = run.front().extent;
    const auto turn = co_await context.get_time_budget(first.segment).acquire_turn(work_class);
    const Result<Buffer> result = co_await context.read_range(
        first.segment, first.offset, run.back().get_end_offset() - first.offset,
        ReadMode::kUncached);
    if (has_error_code(result, ErrorCode::kUnavailable)) co_return Failure(result.error());
    const Buffer bytes = result.value_or(Buffer());
    for (const BlobExtent& item : run) {
      const std::uint64_t offset = std::min(item.extent.offset - first.offset, bytes.size());
      if (item.extent.is_quarantined ||
          !decode_extent(item.blob, item.shard.slot, item.extent, bytes.get_suffix(offset))
               .damaged_extents.empty())
        suspects.push_back(item);
    }
  }
  co_return suspects;
}

// Reads again those rows of `damaged_extent` that are live, which quarantines them.
Task<Status> confirm_damage(StoreContext& context, ShardId shard, BlobId blob,
                            Extent damaged_extent) {
  context.tables.trim_caches();
  const ExtentList extents = co_await context.tables.run_step([&] {
    return clip_extents(context.tables.get_entry(shard.group, blob).blob.extents,
                        damaged_extent.rows.first_row, damaged_extent.rows.get_end_row());
  });
  if (!context.tables.check_shard(shard)) co_return Status();
  for (const Extent& extent : extents) {
    if (extent.segment != damaged_extent.segment) continue;
    DODECA_CO_RETURN_IF_ERROR(
        co_await context.read_extents(shard, blob, {extent}, ReadMode::kUncached));
  }
  co_return Status();
}

// Advances `offset` past the records that start before `end_offset`. Returns false if damage may
// have hidden one.
Task<Result<bool>> verify_log_records(StoreContext& context, SegmentId segment,
                                      std::uint64_t& offset, std::uint64_t end_offset) {
  const auto turn = co_await context.get_time_budget(segment).acquire_turn(WorkClass::kMaintenance);
  // Beyond the size in the index, a batch may be incomplete.
  const std::uint64_t size = context.tables.segments.get_value(segment).size;
  auto scanner = co_await SegmentScanner::open(
      context.files, segment, offset, {ReadMode::kUncached, kMaxRunSize, end_offset, size});
  DODECA_CO_RETURN_IF_ERROR(scanner);
  for (std::size_t count = 1; offset < end_offset; ++count) {
    const auto next = co_await scanner->read_next_record();
    DODECA_CO_RETURN_IF_ERROR(next);
    offset = *next ? scanner->get_offset() : size;
    if (!*next) break;
    const LogRecord& record = (*next)->record;
    const auto blocks = co_await scanner->verify_blocks(**next);
    DODECA_CO_RETURN_IF_ERROR(blocks);
    for (const Extent& extent : blocks->damaged_extents) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await confirm_damage(context, record.shard, *record.find_id(), extent));
    }
    if (count % kRowsPerStep == 0) co_await context.runtime.yield_to_event_loop();
  }
  co_return scanner->get_skipped_bytes() == 0 && scanner->get_file_size() == size;
}

// The same for the entries of a cold segment.
Task<Result<bool>> verify_cold_entries(StoreContext& context, SegmentId segment,
                                       std::uint64_t& offset, std::uint64_t end_offset) {
  std::vector<ColdEntry>& entries = context.slow_tier->scrubbed_entries;
  if (offset == 0 || entries.empty() || entries.front().extent.segment != segment) {
    auto manifest = co_await read_cold_entries(context.files, segment, ReadMode::kUncached);
    DODECA_CO_RETURN_IF_ERROR(manifest);
    entries = std::move(*manifest);
  }
  std::vector<BlobExtent> extents;
  auto entry = std::ranges::lower_bound(entries, offset, {},
                                        [](const ColdEntry& item) { return item.extent.offset; });
  for (; entry != entries.end() && entry->extent.offset < end_offset; ++entry) {
    append_slices(extents, {0, entry->record.shard, *entry->record.find_id(), entry->extent});
  }
  const std::uint64_t next_offset = entry != entries.end()
                                        ? entry->extent.offset
                                        : context.tables.segments.get_value(segment).size;
  const auto suspects = co_await find_suspect_extents(context, extents, WorkClass::kMaintenance);
  DODECA_CO_RETURN_IF_ERROR(suspects);
  for (const BlobExtent& item : *suspects)
    DODECA_CO_RETURN_IF_ERROR(co_await confirm_damage(context, item.shard, item.blob, item.extent));
  offset = next_offset;
  co_return true;
}

// Reads rows of the index from `key` on, through the caches, and advances `key`. Returns their
// bytes.
Task<std::uint64_t> verify_index_rows(IndexTables& tables, std::string& key) {
  const KeyRange range(key, "\xff");
  co_return co_await tables.run_step([&] {
    std::uint64_t size = 0;
    IndexReader::Cursor cursor(tables.reader, range);
    for (std::size_t count = 0; count < kRowsPerStep && cursor.is_valid();
         ++count, cursor.advance()) {
      size += cursor.get_key().size() + cursor.get_value().size();
      key = get_next_key(cursor.get_key());
    }
    return size;
  });
}

}  // namespace

Task<Result<std::vector<RowFlags>>> SegmentStore::verify_block_ranges(ShardId shard,
                                                                      std::vector<BlobRows> ranges,
                                                                      WorkClass work_class) {
  std::vector<BlobExtent> extents;
  std::vector<PinnedExtents> pins;
  std::vector<RowFlags> results;
  const auto set_row_flag = [&](const BlobExtent& item, RowIndex row, bool is_intact) {
    results[item.blob_index].at(row - ranges[item.blob_index].first_row) = is_intact;
  };
  const auto set_row_flags = [&](const BlobExtent& item, bool is_intact) {
    const RowRun rows = item.extent.rows;
    for (RowIndex row = rows.first_row; row < rows.get_end_row(); ++row)
      set_row_flag(item, row, is_intact);
  };
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const BlobRows& range = ranges[index];
    if (index % kRowsPerStep == kRowsPerStep - 1) co_await context_.runtime.yield_to_event_loop();
    const auto stored_extents = co_await tables_.run_step([&] {
      return begin_read(shard, range.blob, range.first_row, range.row_count, range.skips_renewal);
    });
    DODECA_CO_RETURN_IF_ERROR(stored_extents);
    pins.push_back(context_.retained_blobs.pin_extents(*stored_extents));
    results.emplace_back(range.row_count);
    for (const Extent& extent : *stored_extents) {
      const BlobExtent item{index, shard, range.blob, extent};
      append_slices(extents, item);
      if (!extent.is_quarantined) set_row_flags(item, true);
    }
  }
  std::ranges::sort(extents, {}, [](const BlobExtent& item) {
    return std::pair(item.extent.segment, item.extent.offset);
  });
  const auto suspects = co_await find_suspect_extents(context_, extents, work_class);
  DODECA_CO_RETURN_IF_ERROR(suspects);
  for (const BlobExtent& item : *suspects) {
    const auto blocks =
        co_await context_.read_extents(shard, item.blob, {item.extent}, ReadMode::kUncached);
    DODECA_CO_RETURN_IF_ERROR(blocks);
    if (!item.extent.is_quarantined) set_row_flags(item, false);
    for (const Block& block : *blocks) set_row_flag(item, block.row, true);
  }
  SegmentId segment{};
  Result<bool> is_unlinked = false;
  for (const BlobExtent& item : extents) {
    if (std::exchange(segment, item.extent.segment) != item.extent.segment)
      is_unlinked = context_.rewrite_unlinked_segment(segment);
    DODECA_CO_RETURN_IF_ERROR(is_unlinked);
    if (*is_unlinked) set_row_flags(item, false);
  }
  co_return results;
}

Task<Result<std::uint64_t>> SegmentStore::scrub_next_range(ScrubCursor& cursor,
                                                           std::uint64_t size) {
  DODECA_CO_RETURN_IF_ERROR(context_.failure.get_status());
  if (cursor.segment == 0)
    cursor.last_log_segment = to_integer(tables_.index_header.position.segment);
  const auto& segments = tables_.segments.get_values();
  auto position = segments.lower_bound(SegmentId{cursor.segment});
  while (position != segments.end() &&
         ((position->first > SegmentId{cursor.last_log_segment} &&
           !is_cold_segment(position->first)) ||
          position->second.live_bytes == 0 ||
          position->second.size <=
              (position->first == SegmentId{cursor.segment} ? cursor.offset : 0))) {
    ++position;
  }
  if (position == segments.end()) {
    cursor.segment = UINT64_MAX;
    co_await context_.runtime.yield_to_event_loop();
    if (cursor.last_index_file_number == 0) {
      const std::uint64_t index_bytes = co_await verify_index_rows(tables_, cursor.index_key);
      if (index_bytes > 0) co_return index_bytes;
    }
    const auto file_size = co_await tables_.verify_next_index_file(cursor.index_file_number,
                                                                   cursor.last_index_file_number);
    if (!file_size && (file_size.error().code == ErrorCode::kCorruption ||
                       is_index_unreadable(file_size.error()))) {
      context_.failure.set_error(file_size.error());
    }
    if (file_size && *file_size == 0) cursor = {};
    co_return file_size;
  }
  const auto [segment, entry] = *position;
  if (std::exchange(cursor.segment, to_integer(segment)) != to_integer(segment)) cursor.offset = 0;
  const std::uint64_t first_offset = cursor.offset;
  const auto is_readable =
      co_await (is_cold_segment(segment) ? verify_cold_entries : verify_log_records)(
          context_, segment, cursor.offset, std::min(entry.size, first_offset + size));
  DODECA_CO_RETURN_IF_ERROR(context_.rewrite_unlinked_segment(segment));
  if (!is_readable.value_or(false) && tables_.segments.get_value(segment).live_bytes > 0) {
    DODECA_CO_RETURN_IF_ERROR(context_.files.verify_directory());
    if (has_error_code(is_readable, ErrorCode::kUnavailable))
      co_return Failure(is_readable.error());
    if (!is_readable) {
      log_warning("the scrub cannot read file={}: {}", format_segment_name(segment),
                  is_readable.error().message);
    }
    // Only the index knows all blocks of this segment. Its compaction restores the lost records.
    context_.segments_to_rewrite.insert(segment);
    DODECA_CO_RETURN_IF_ERROR(co_await discard_lost_blocks(context_, *log_, segment));
    context_.request_reclamation();
  }
  if (!is_readable.value_or(false)) cursor.offset = std::max(cursor.offset, entry.size);
  co_return cursor.offset - first_offset;
}

Task<> SegmentStore::wait_for_damage_scan(GroupId group) {
  while (context_.is_damage_scan_pending(group)) co_await context_.damage_scan_advanced.wait();
}

}  // namespace dodeca::store
