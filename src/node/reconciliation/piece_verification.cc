#include "node/reconciliation/piece_verification.h"

#include "record/tail_key.h"
#include "record/version_history.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr std::size_t kPageRecordCount = 512;
constexpr std::uint64_t kPageBytes = 64 << 20;
constexpr std::size_t kRecordsPerTurn = 16;
constexpr Duration kArrivalPollInterval = 50ms;

Task<Result<std::optional<StoredWrite>>> wait_for_pieces(Runtime& runtime, Store& store,
                                                         ShardId shard, WriteId id,
                                                         TimePoint deadline) {
  while (true) {
    auto write = co_await store.fetch_write(shard, id);
    if (!write || !*write || (*write)->has_pieces || runtime.get_time() >= deadline)
      co_return write;
    co_await runtime.sleep_for(kArrivalPollInterval);
  }
}

// Returns the rows that failed the verification, counted through all of `blobs`.
auto list_missing_row_ranges(std::span<const RowFlags> blobs) {
  decltype(AuditedRecord::missing_row_ranges)::value_type ranges;
  std::uint64_t row = 0;
  for (const RowFlags& flags : blobs) {
    for (const bool is_intact : flags) {
      if (!is_intact) {
        if (ranges.empty() || ranges.back().second < row) ranges.emplace_back(row, row);
        ranges.back().second = row + 1;
      }
      ++row;
    }
  }
  return ranges;
}

}  // namespace

Task<Result<bool>> verify_pieces(Store& store, ShardId shard, const WriteRecord& record) {
  const auto results =
      co_await store.verify_blobs(shard, {record.blobs.begin(), record.blobs.end()});
  DODECA_CO_RETURN_IF_ERROR(results);
  const bool is_intact = list_missing_row_ranges(*results).empty();
  co_return is_intact;
}

Task<Result<AuditResponse>> verify_shard_page(Runtime& runtime, Store& store, ShardId shard,
                                              WriteId first_id, Duration arrival_timeout,
                                              bool lists_objects) {
  const auto writes = co_await store.run_lookups(
      [&] { return store.list_writes(shard, first_id, kPageRecordCount + 1); });
  DODECA_CO_RETURN_IF_ERROR(writes);
  const TimePoint arrival_deadline = runtime.get_time() + arrival_timeout;
  AuditResponse response;
  std::vector<WriteRecord> records;
  std::vector<BlobReference> blobs;
  std::uint64_t page_bytes = 0;
  for (std::size_t index = 0; index < writes->size(); ++index) {
    const WriteId id = (*writes)[index].id;
    if (index == kPageRecordCount || page_bytes >= kPageBytes) {
      response.next_cursor = id;
      break;
    }
    if (index % kRecordsPerTurn == 0) {
      co_await runtime.get_scheduler().wait_for_turn(WorkClass::kMaintenance, kRecordsPerTurn / 2);
    }
    if ((*writes)[index].state == WriteState::kStaged) continue;
    const auto write = co_await wait_for_pieces(runtime, store, shard, id, arrival_deadline);
    DODECA_CO_RETURN_IF_ERROR(write);
    if (!*write) continue;
    for (const BlobReference& blob : records.emplace_back((*write)->record).blobs) {
      blobs.push_back(blob);
      page_bytes += get_piece_size(blob.size);
    }
  }
  // One call for the page, so that the store can read in the order of the disk.
  const auto results = co_await store.verify_blobs(shard, blobs);
  DODECA_CO_RETURN_IF_ERROR(results);
  auto result = results->begin();
  for (const WriteRecord& record : records) {
    const auto first_result = std::exchange(result, result + std::ssize(record.blobs));
    ++response.record_count;
    auto missing_row_ranges = list_missing_row_ranges({first_result, result});
    const bool is_intact = missing_row_ranges.empty();
    if (is_intact) {
      for (const BlobReference& blob : record.blobs) {
        response.verified_bytes += get_piece_size(blob.size);
      }
    } else {
      // The blocks of a record also vanish with its removal.
      const auto current = co_await store.fetch_write(shard, record.id);
      if (current && !*current) continue;
      response.damaged_keys.push_back(get_reported_key(record));
    }
    if ((lists_objects || is_head_or_tail(record)) && is_object_or_version(record.key)) {
      response.object_records.push_back({record, is_intact});
      if (!is_intact)
        response.object_records.back().missing_row_ranges = std::move(missing_row_ranges);
    }
  }
  co_return response;
}

}  // namespace dodeca
