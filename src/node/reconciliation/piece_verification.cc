#include "node/reconciliation/piece_verification.h"

namespace dodeca {
namespace {

constexpr std::size_t kPageRecordCount = 512;
constexpr std::uint64_t kPageBytes = 64 << 20;
constexpr std::size_t kRecordsPerYield = 16;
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

}  // namespace

Task<Result<bool>> verify_pieces(Store& store, ShardId shard, const WriteRecord& record) {
  bool is_intact = true;
  for (const BlobReference& blob : record.blobs) {
    const RowIndex total_count = get_row_count(blob.size);
    for (RowIndex row = 0; row < total_count; row += kMaxBlocksPerMessage) {
      const RowIndex row_count = std::min(kMaxBlocksPerMessage, total_count - row);
      const auto blocks = co_await store.read_blocks(shard, blob.id, row, row_count);
      DODECA_CO_RETURN_IF_ERROR(blocks);
      is_intact = is_intact && blocks->size() == row_count;
    }
  }
  co_return is_intact;
}

Task<Result<AuditResponse>> verify_shard_page(Runtime& runtime, Store& store, ShardId shard,
                                              WriteId first_id, Duration arrival_timeout) {
  const auto writes = co_await store.run_lookups(
      [&] { return store.list_writes(shard, first_id, kPageRecordCount + 1); });
  DODECA_CO_RETURN_IF_ERROR(writes);
  const TimePoint arrival_deadline = runtime.get_time() + arrival_timeout;
  AuditResponse response;
  for (std::size_t index = 0; index < writes->size(); ++index) {
    const auto [id, state] = (*writes)[index];
    if (index == kPageRecordCount || response.verified_bytes >= kPageBytes) {
      response.next_cursor = id;
      break;
    }
    if (index % kRecordsPerYield == 0) co_await runtime.yield_to_event_loop();
    if (state == WriteState::kStaged) continue;
    const auto write = co_await wait_for_pieces(runtime, store, shard, id, arrival_deadline);
    DODECA_CO_RETURN_IF_ERROR(write);
    if (!*write) continue;
    const WriteRecord& record = (*write)->record;
    const Result<bool> is_intact = co_await verify_pieces(store, shard, record);
    DODECA_CO_RETURN_IF_ERROR(is_intact);
    ++response.record_count;
    if (*is_intact) {
      for (const BlobReference& blob : record.blobs) {
        response.verified_bytes += get_piece_size(blob.size);
      }
    } else if (const auto current = co_await store.fetch_write(shard, id); !current || *current) {
      response.damaged_keys.push_back(record.key);
    }
  }
  co_return response;
}

}  // namespace dodeca
