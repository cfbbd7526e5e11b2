#include "node/reconciliation/piece_verification.h"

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

Task<Result<AuditedRecord>> make_audited_record(Store& store, ShardId shard,
                                                const WriteRecord& record, bool is_intact) {
  AuditedRecord audited{record, is_intact};
  if (is_intact) co_return audited;
  auto& ranges = audited.missing_row_ranges.emplace();
  std::uint64_t first_row = 0;
  for (const BlobReference& blob : record.blobs) {
    const auto rows =
        co_await store.run_lookups([&] { return store.find_missing_rows(shard, blob); });
    DODECA_CO_RETURN_IF_ERROR(rows);
    for (const RowIndex blob_row : *rows) {
      const std::uint64_t row = first_row + blob_row;
      if (ranges.empty() || ranges.back().second < row) ranges.emplace_back(row, row);
      ranges.back().second = row + 1;
    }
    first_row += get_row_count(blob.size);
  }
  co_return audited;
}

}  // namespace

Task<Result<bool>> verify_pieces(Store& store, ShardId shard, const WriteRecord& record) {
  const auto results =
      co_await store.verify_blobs(shard, {record.blobs.begin(), record.blobs.end()});
  DODECA_CO_RETURN_IF_ERROR(results);
  co_return std::ranges::all_of(*results, std::identity());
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
    const auto [id, state] = (*writes)[index];
    if (index == kPageRecordCount || page_bytes >= kPageBytes) {
      response.next_cursor = id;
      break;
    }
    if (index % kRecordsPerTurn == 0) {
      co_await runtime.get_scheduler().wait_for_turn(WorkClass::kMaintenance, kRecordsPerTurn / 2);
    }
    if (state == WriteState::kStaged) continue;
    const auto write = co_await wait_for_pieces(runtime, store, shard, id, arrival_deadline);
    DODECA_CO_RETURN_IF_ERROR(write);
    if (!*write) continue;
    for (const BlobReference& blob : records.emplace_back((*write)->record).blobs) {
      blobs.push_back(blob);
      page_bytes += get_piece_size(blob.size);
    }
  }
  // One call for the page, so that the store can read in the order of the disk.
  const auto results = co_await store.verify_blobs(shard, std::move(blobs));
  DODECA_CO_RETURN_IF_ERROR(results);
  auto result = results->begin();
  for (const WriteRecord& record : records) {
    const auto first_result = std::exchange(result, result + std::ssize(record.blobs));
    ++response.record_count;
    const bool is_intact = std::all_of(first_result, result, std::identity());
    if (lists_objects && record.key.kind == KeyKind::kObject) {
      Result<AuditedRecord> audited = co_await make_audited_record(store, shard, record, is_intact);
      DODECA_CO_RETURN_IF_ERROR(audited);
      response.object_records.push_back(std::move(*audited));
    }
    if (is_intact) {
      for (const BlobReference& blob : record.blobs) {
        response.verified_bytes += get_piece_size(blob.size);
      }
    } else if (const auto current = co_await store.fetch_write(shard, record.id);
               !current || *current) {
      response.damaged_keys.push_back(record.key);
    }
  }
  co_return response;
}

}  // namespace dodeca
