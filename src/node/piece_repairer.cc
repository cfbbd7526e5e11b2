#include "node/piece_repairer.h"

#include "common/log.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 256;
constexpr std::size_t kConcurrentWriteCount = 64;
constexpr RowIndex kRowsPerFetch = 4;
constexpr std::size_t kMaxBufferedBytes = 16 << 20;

std::vector<BlockRange> split_into_ranges(ShardId shard, const BlobReference& blob,
                                          const std::vector<RowIndex>& rows) {
  std::vector<BlockRange> ranges;
  for (const RowIndex row : rows) {
    if (ranges.empty() || ranges.back().first_row + ranges.back().row_count != row ||
        ranges.back().row_count == kRowsPerFetch) {
      ranges.push_back({shard, blob, row, 0});
    }
    ++ranges.back().row_count;
  }
  return ranges;
}

std::uint64_t get_range_bytes(const BlockRange& range) {
  return std::min<std::uint64_t>(range.row_count * kMaxBlockSize,
                                 get_piece_size(range.blob.size) - range.first_row * kMaxBlockSize);
}

}  // namespace

bool is_copy_runnable(const ClusterMap& map, ShardId shard) {
  const NodeInfo& source = map.get_node(map.get_slot(shard).owner);
  return map.header.rebalance_state == RebalanceState::kRunning && source.is_up && !source.lease;
}

PieceRepairer::PieceRepairer(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection),
      store_(store),
      table_(table),
      move_limiter_(connection.get_runtime()),
      rebuild_limiter_(connection.get_runtime()),
      concurrent_writes_{Semaphore(kConcurrentWriteCount), Semaphore(kConcurrentWriteCount),
                         Semaphore(kConcurrentWriteCount), Semaphore(kConcurrentWriteCount)},
      buffered_bytes_(kMaxBufferedBytes) {}

void PieceRepairer::set_budgets(const HeartbeatResponse& response) {
  move_limiter_.set_rate(response.move_bytes_per_second);
  rebuild_limiter_.set_rate(response.rebuild_bytes_per_second);
}

Task<Status> PieceRepairer::repair_shard(ShardState& shard, TimePoint min_proof_time) {
  std::erase_if(shard.skipped_writes, [&](const auto& entry) {
    const auto write = store_.find_write(shard.id, entry.first);
    return !write || !*write || (*write)->has_pieces;
  });
  Status status;
  TaskScope repairs;
  for (WriteId cursor;;) {
    const auto ids = store_.list_incomplete_writes(shard.id, cursor, kListPageSize);
    DODECA_CO_RETURN_IF_ERROR(ids);
    for (const WriteId& id : *ids) {
      const Result<Cause> cause = find_cause(shard.id);
      DODECA_CO_RETURN_IF_ERROR(cause);
      Semaphore::Permit permit = co_await concurrent_writes_.at(to_integer(*cause)).acquire();
      auto write = store_.find_write(shard.id, id);
      DODECA_CO_RETURN_IF_ERROR(write);
      if (!*write || (*write)->has_pieces) continue;
      const auto skipped = shard.skipped_writes.find(id);
      if (skipped != shard.skipped_writes.end() && skipped->second.proof_time > min_proof_time &&
          skipped->second.state == (*write)->record.get_state()) {
        continue;
      }
      repairs.spawn(
          repair_listed_write(shard, std::move((*write)->record), std::move(permit), status));
    }
    if (ids->size() < kListPageSize) break;
    cursor = ids->back();
    if (++cursor.random == 0) ++cursor.timestamp_us;
    co_await connection_.get_runtime().yield_to_event_loop();
  }
  co_await repairs.join_all();
  co_return status;
}

Task<Result<bool>> PieceRepairer::repair_write_now(ShardId shard, WriteRecord record) {
  count_rare_path("owner repairs for a waiting client");
  co_return co_await repair_write(shard, record, /*is_urgent=*/true);
}

Result<PieceRepairer::Cause> PieceRepairer::find_cause(ShardId shard) {
  const MapPointer map = connection_.get_map();
  const SlotAssignment& slot = map->get_slot(shard);
  const NodeId self = table_.get_node_id();
  if (slot.destination == self && is_copy_runnable(*map, shard)) return Cause::kMoveCopy;
  if (slot.owner != self) {
    return make_error(ErrorCode::kUnavailable, "group={} slot={} may not be filled at epoch={}",
                      to_integer(shard.group), shard.slot, map->epoch);
  }
  if (slot.previous_holder != kNoNode && !slot.is_rebuild) return Cause::kMoveRemainder;
  const Result<ShardStatus> status = table_.get_stored_status(shard);
  DODECA_RETURN_IF_ERROR(status);
  if (!slot.is_rebuild && status->marks.filled_tenure_epoch != 0) return Cause::kCatchUp;
  if (map->get_node(self).lease) {
    return make_error(ErrorCode::kUnavailable, "a rebuild waits for the release of the lease");
  }
  return Cause::kRebuild;
}

Task<> PieceRepairer::repair_listed_write(ShardState& shard, WriteRecord record,
                                          Semaphore::Permit /*permit*/, Status& status) {
  const TimePoint start_time = connection_.get_runtime().get_time();
  const Result<bool> is_complete = co_await repair_write(shard.id, record, /*is_urgent=*/false);
  if (!is_complete) {
    status = Failure(is_complete.error());
  } else if (*is_complete) {
    shard.skipped_writes.erase(record.id);
  } else {
    count_rare_path("repair skips an undecodable write");
    // The first proof is usually a write that the other owners have already superseded.
    const auto [skipped, is_first_proof] =
        shard.skipped_writes.try_emplace(record.id, SkippedWrite{.first_proof_time = start_time});
    skipped->second.state = record.get_state();
    skipped->second.proof_time = start_time;
    if (!is_first_proof && record.version && shard.role == ShardRole::kOwner) {
      log_error("bucket_id={} key=\"{}\" in group={} has fewer than {} pieces",
                to_integer(record.key.bucket), record.key.name, to_integer(shard.id.group),
                kDataSlotCount);
    }
  }
}

Task<Result<bool>> PieceRepairer::repair_write(ShardId shard, const WriteRecord& record,
                                               bool is_urgent) {
  bool is_complete = true;
  for (const BlobReference& blob : record.blobs) {
    const Result<std::vector<RowIndex>> rows = store_.find_missing_rows(shard, blob);
    DODECA_CO_RETURN_IF_ERROR(rows);
    for (BlockRange range : split_into_ranges(shard, blob, *rows)) {
      range.is_staged = !record.version;
      const Result<bool> is_range_complete = co_await repair_range(range, is_urgent);
      DODECA_CO_RETURN_IF_ERROR(is_range_complete);
      if (*is_range_complete) continue;
      // The decodable rows of a damaged version are still worth keeping.
      is_complete = false;
      const auto write = store_.find_write(shard, record.id);
      if (!record.version || !write || !*write) co_return false;
    }
  }
  co_return is_complete;
}

Task<Result<bool>> PieceRepairer::repair_range(BlockRange range, bool is_urgent) {
  Result<Cause> cause = find_cause(range.shard);
  DODECA_CO_RETURN_IF_ERROR(cause);
  const std::uint64_t byte_count = get_range_bytes(range);
  Semaphore::Permit permit;
  if (!is_urgent) {
    co_await wait_for_budget(*cause, byte_count);
    permit = co_await buffered_bytes_.acquire(
        *cause == Cause::kMoveCopy ? byte_count : byte_count * kDataSlotCount);
    cause = find_cause(range.shard);
    DODECA_CO_RETURN_IF_ERROR(cause);
    if (*cause == Cause::kRebuild) range.rebuild_bytes = byte_count;
  }
  const bool is_damaged = store_.has_discarded_rows(range.shard, range.blob.id);
  Result<std::vector<Block>> blocks =
      co_await (*cause == Cause::kMoveCopy ? copy_blocks_from_owner(connection_, range)
                                           : recover_blocks(connection_, range));
  DODECA_CO_RETURN_IF_ERROR(blocks);
  if (blocks->empty()) co_return false;
  const bool is_complete = blocks->size() == range.row_count;
  const Result<std::uint64_t> written_bytes =
      co_await store_.put_blocks(range.shard, range.blob.id, std::move(*blocks),
                                 {.priority = WritePriority::kBackground, .requires_link = true});
  DODECA_CO_RETURN_IF_ERROR(written_bytes);
  (is_damaged                  ? traffic_.scrub_repaired_bytes
   : *cause == Cause::kCatchUp ? traffic_.catch_up_bytes
   : *cause == Cause::kRebuild ? traffic_.rebuilt_bytes
                               : traffic_.moved_bytes) += *written_bytes;
  co_return is_complete;
}

Task<> PieceRepairer::wait_for_budget(Cause cause, std::uint64_t byte_count) {
  if (cause == Cause::kMoveCopy) co_await move_limiter_.acquire_bytes(byte_count);
  if (cause == Cause::kRebuild) co_await rebuild_limiter_.acquire_bytes(byte_count);
  // The slot is unavailable until the remainder has arrived, so it is charged without waiting.
  if (cause == Cause::kMoveRemainder) move_limiter_.charge_bytes(byte_count);
}

}  // namespace dodeca
