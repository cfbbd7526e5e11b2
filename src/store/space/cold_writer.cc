#include "store/space/cold_writer.h"

#include "common/rare_path.h"
#include "store/index/mutation_reads.h"

namespace dodeca::store {
namespace {

// Bounds the memory, and the time for which the manifest's encoding blocks the event loop.
constexpr std::size_t kMaxEntryCount = 16384;
// Each run is synced, so a client's read waits for at most one: 18 ms on a hard disk.
constexpr std::uint64_t kShortRunSize = 2 << 20;
// A hard disk spends a tenth of such a run on its sync.
constexpr std::uint64_t kLongRunSize = 16 << 20;
// One long run is copied to the page cache while the disk writes another.
constexpr std::size_t kMaxPendingRunCount = 2;
// A later compaction reads an entry at once.
constexpr RowIndex kMaxRowsPerEntry = 64;
constexpr std::size_t kEntriesPerStep = 64;

// A client that reads the fast directory may read the data directory next.
std::uint64_t get_run_size(const StoreContext& context) {
  return context.slow_tier_time.has_clients() || context.log_directory_time.has_clients()
             ? kShortRunSize
             : kLongRunSize;
}

// A short run is written alone.
std::size_t count_write_slots(std::uint64_t run_size) {
  return run_size == kLongRunSize ? 1 : kMaxPendingRunCount;
}

void add_to_manifest(ColdManifest& manifest, const LogRecord& record, const Block& block) {
  if (!manifest.empty()) {
    const LogRecord& last = manifest.back();
    RowRun& run = manifest.back().runs.front();
    if (last.shard == record.shard && last.generation == record.generation &&
        *last.find_id() == *record.find_id() &&
        last.is_retained_copy() == record.is_retained_copy() && run.get_end_row() == block.row &&
        run.block_size == block.data.size() && run.row_count < kMaxRowsPerEntry) {
      ++run.row_count;
      return;
    }
  }
  manifest.emplace_back(record).runs = {
      {block.row, 1, static_cast<std::uint32_t>(block.data.size())}};
}

}  // namespace

ColdWriter::SortKey ColdWriter::make_sort_key(const LogRecord& record, const Extent& extent) const {
  SortKey key{0, to_integer(record.shard.group), *record.find_id(), extent.rows.first_row,
              record.is_retained_copy()};
  if (context_.files.get_layout().is_on_slow_tier(extent.segment)) {
    std::get<0>(key) = to_integer(extent.segment);
    std::get<1>(key) = extent.offset;
  }
  return key;
}

void ColdWriter::add_extent(const LogRecord& record, const Extent& extent) {
  DODECA_CHECK(record.is_relocation && std::holds_alternative<BlocksMutation>(record.mutation));
  if (sources_.try_emplace(make_sort_key(record, extent), ColdEntry{record, extent}).second)
    size_ += extent.rows.get_stored_size();
}

bool ColdWriter::is_full() const {
  return size_ >= context_.slow_tier->cold_segment_size || sources_.size() >= kMaxEntryCount;
}

Task<Status> ColdWriter::write_segment() {
  const Sources sources = std::exchange(sources_, {});
  size_ = 0;
  if (sources.empty()) co_return Status();
  DODECA_CO_RETURN_IF_ERROR(context_.files.verify_directory());
  Directory& directory = *context_.files.get_layout().data_directory;
  const SegmentId segment{kColdSegmentBit | context_.runtime.generate_random() % kColdSegmentBit};
  const std::string unfinished_name = format_unfinished_name(segment);
  const auto file = co_await directory.open_file(unfinished_name, OpenMode::kCreateNew);
  ColdManifest manifest;
  Result<std::uint64_t> size = 0;
  if (file) size = co_await write_file(**file, segment, sources, manifest);
  Status status =
      file.and_then([&](const auto& /*file*/) { return size; }).map([](std::uint64_t /*size*/) {});
  if (status && !manifest.empty())
    status = co_await directory.rename_file(unfinished_name, format_segment_name(segment));
  if (status && !manifest.empty()) status = co_await directory.sync();
  if (!status && !has_error_code(status, ErrorCode::kNoSpace)) {
    context_.failure.set_error(
        {ErrorCode::kIoError, "write to the data directory failed: " + status.error().message});
  }
  if (!status || manifest.empty()) {
    std::ignore = co_await directory.remove_file(unfinished_name);
    co_return status;
  }
  count_rare_path("blocks move to a cold segment");
  context_.tables.set_segment_size(segment, *size);
  context_.slow_tier->segment_bytes += *size;
  co_await apply_entries(locate_cold_entries(segment, std::move(manifest)));
  co_return context_.failure.get_status();
}

Task<Result<std::uint64_t>> ColdWriter::write_file(File& file, SegmentId segment,
                                                   const Sources& sources, ColdManifest& manifest) {
  const DiskIdentity identity = context_.files.get_identity();
  BufferChain run{encode_file_header({identity, segment}, kFeatureVersion2)};
  std::uint64_t run_offset = 0;
  std::uint64_t end_offset = kFileHeaderSize;
  std::size_t source_count = 0;
  Status write_status;
  Semaphore write_slots(kMaxPendingRunCount);
  TaskScope writes;
  for (const auto& [key, source] : sources) {
    if (++source_count % kEntriesPerStep == 0) co_await context_.runtime.yield_to_event_loop();
    const auto blocks = co_await context_.read_extents(source.record.shard,
                                                       *source.record.find_id(), {source.extent});
    DODECA_CO_RETURN_IF_ERROR(blocks);
    for (const Block& block : *blocks) {
      add_to_manifest(manifest, source.record, block);
      run.push_back(Buffer::copy_from(
          {reinterpret_cast<const char*>(make_block_prefix(block).data()), kBlockPrefixSize}));
      run.push_back(block.data);
      end_offset += kBlockPrefixSize + block.data.size();
      const std::uint64_t run_size = get_run_size(context_);
      if (end_offset < run_offset + run_size) continue;
      Semaphore::Permit permit = co_await write_slots.acquire(count_write_slots(run_size));
      DODECA_CO_RETURN_IF_ERROR(write_status);
      writes.spawn(write_run(file, std::exchange(run_offset, end_offset), std::exchange(run, {}),
                             std::move(permit), write_status));
    }
  }
  run.push_back(encode_cold_trailer(identity.disk_id, segment, end_offset, manifest));
  end_offset += run.back().size();
  Semaphore::Permit permit =
      co_await write_slots.acquire(count_write_slots(get_run_size(context_)));
  if (write_status)
    co_await write_run(file, run_offset, std::move(run), std::move(permit), write_status);
  co_await writes.join_all();
  DODECA_CO_RETURN_IF_ERROR(write_status);
  co_return end_offset;
}

Task<> ColdWriter::write_run(File& file, std::uint64_t offset, BufferChain bytes,
                             Semaphore::Permit /*permit*/, Status& status) {
  // In a nearly full fast directory, the writes of clients will soon wait for this one.
  const auto turn = co_await context_.slow_tier_time.acquire_turn(
      context_.is_log_nearly_full() ? WorkClass::kUrgent : WorkClass::kRepair);
  const TimePoint start_time = context_.runtime.get_time();
  // A data directory that completes no write is reported as stalled.
  const ReadTracker::PendingRead pending_write(context_.reads, start_time, 0);
  if (Status result = co_await file.write(offset, std::move(bytes), Durability::kSynced); !result) {
    // Of two concurrent syncs, only one reports a failure. No later kNoSpace may hide another
    // error.
    if (status || has_error_code(status, ErrorCode::kNoSpace)) status = std::move(result);
    co_return;
  }
  context_.reads.record_completion(start_time, context_.runtime.get_time());
}

Task<> ColdWriter::apply_entries(std::vector<ColdEntry> entries) {
  IndexTables& tables = context_.tables;
  for (std::size_t first = 0; first < entries.size(); first += kEntriesPerStep) {
    const std::span step =
        std::span(entries).subspan(first, std::min(kEntriesPerStep, entries.size() - first));
    if (tables.is_write_back_late()) co_await tables.wait_for_write_back();
    co_await tables.run_step([&] {
      MutationLoader loader(tables);
      for (const ColdEntry& entry : step) loader.load_log_record(entry.record);
    });
    if (context_.failure.has_failed()) co_return;
    for (const auto& [record, extent] : step) {
      context_.applier.apply_cold_record(record, {extent});
      context_.retained_blobs.relocate_blob(record.shard.group, *record.find_id(), {extent});
    }
    ++context_.slow_tier->move_count;
    tables.limit_memory();
    context_.notify_observer();
    co_await context_.runtime.yield_to_event_loop();
  }
}

}  // namespace dodeca::store
