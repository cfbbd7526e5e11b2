#include "node/reconciliation/piece_repairer.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "map/admission.h"
#include "map/availability.h"
#include "protocol/reconciliation_protocol.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr std::size_t kListPageSize = 256;
constexpr std::size_t kConcurrentPageCount = 16;
// A switch waits no longer for a frozen source.
constexpr Duration kListTimeout = 1s;
// A gateway renews the superseded blobs of its downloads on all holders when it sees a switch.
constexpr Duration kRenewalDelay = 1s;
// Per node and kBlobRetention. Copying this much is cheaper than waiting for kRenewalDelay.
constexpr std::uint64_t kMaxUnrenewedBytes = 1 << 20;
constexpr RowIndex kRowsPerRange = 4;
constexpr std::uint64_t kMaxBatchBytes = kRowsPerRange * kMaxBlockSize;
constexpr std::size_t kMaxBufferedBytes = 16 << 20;
// What a range counts toward kMaxBufferedBytes besides its blocks.
constexpr std::uint64_t kRangeOverheadBytes = 12 << 10;
// A node that lacks CPU time completes few round trips within barrier_timeout, so each must carry
// about 1,000 small pieces instead of 160.
constexpr std::uint64_t kBarrierRangeOverheadBytes = kRangeOverheadBytes / 8;

std::uint64_t get_shortage_threshold(const StoreUsage& usage) {
  return usage.writable_capacity_bytes / 8 * 7;
}

std::uint64_t count_piece_bytes(const std::vector<SupersededBlob>& blobs) {
  std::uint64_t byte_count = 0;
  for (const SupersededBlob& entry : blobs) byte_count += get_piece_size(entry.blob.size);
  return byte_count;
}

std::vector<BlockRange> split_into_ranges(const BlobReference& blob,
                                          const std::vector<RowIndex>& rows, bool is_staged) {
  std::vector<BlockRange> ranges;
  for (const RowIndex row : rows) {
    if (ranges.empty() || ranges.back().first_row + ranges.back().row_count != row ||
        ranges.back().row_count == kRowsPerRange) {
      ranges.push_back({blob, row, 0, is_staged});
    }
    ++ranges.back().row_count;
  }
  return ranges;
}

// Fails if the disk returns a damaged block of one of `ids`, whose write is then incomplete again.
Task<Status> read_back_writes(Store& store, ShardId shard, std::vector<WriteId> ids) {
  std::vector<BlobReference> blobs;
  for (const WriteId& id : ids) {
    const auto write = co_await store.fetch_write(shard, id);
    DODECA_CO_RETURN_IF_ERROR(write);
    if (*write) std::ranges::copy((*write)->record.blobs, std::back_inserter(blobs));
  }
  DODECA_CO_RETURN_IF_ERROR(co_await store.verify_blobs(shard, std::move(blobs)));
  for (const WriteId& id : ids) {
    const auto write = co_await store.fetch_write(shard, id);
    DODECA_CO_RETURN_IF_ERROR(write);
    if (!*write || (*write)->has_pieces) continue;
    co_return make_error(ErrorCode::kCorruption,
                         "a copied piece of group={} is damaged on the disk",
                         to_integer(shard.group));
  }
  co_return {};
}

}  // namespace

bool is_copy_runnable(const ClusterMap& map, ShardId shard) {
  return map.header.rebalance_state == RebalanceState::kRunning && is_move_runnable(map, shard);
}

PieceRepairer::PieceRepairer(ClusterConnection& connection, Store& store, ShardTable& table)
    : connection_(connection),
      store_(store),
      table_(table),
      move_limiter_(connection.get_runtime()),
      rebuild_limiter_(connection.get_runtime()),
      concurrent_pages_{Semaphore(kConcurrentPageCount), Semaphore(kConcurrentPageCount),
                        Semaphore(kConcurrentPageCount), Semaphore(kConcurrentPageCount)},
      buffered_bytes_(kMaxBufferedBytes),
      buffered_copy_bytes_(kMaxBufferedBytes) {}

void PieceRepairer::set_budgets(const HeartbeatResponse& response) {
  move_limiter_.set_rate(response.move_bytes_per_second);
  rebuild_limiter_.set_rate(response.rebuild_bytes_per_second);
}

TimePoint PieceRepairer::get_last_copy_time(NodeId source) const {
  const auto entry = copy_times_by_source_.find(source);
  return entry == copy_times_by_source_.end() ? TimePoint::min() : entry->second;
}

Task<Status> PieceRepairer::repair_shard(ShardState& shard, MinProofTimes min_proof_times) {
  shard.skipped_writes.start_scan();
  Scan scan{min_proof_times};
  Status status = co_await repair_pages(shard, scan);
  // A completion or a revision takes over the blobs of a write, under an id that a running scan
  // does not list.
  while (status && (!scan.is_repetition || scan.has_found_link)) {
    scan = {.min_proof_times = min_proof_times, .is_repetition = true};
    status = co_await repair_pages(shard, scan);
  }
  shard.skipped_writes.finish_scan(connection_.get_runtime().get_time());
  if (!status) shard.skipped_writes.request_scan();
  co_return status;
}

Task<Status> PieceRepairer::repair_pages(ShardState& shard, Scan& scan) {
  co_await store_.wait_for_damage_scan(shard.id.group);
  Status status;
  const std::uint64_t initial_link_count = shard.incomplete_link_count;
  for (WriteId cursor;;) {
    const auto ids = co_await store_.run_lookups(
        [&] { return store_.list_incomplete_writes(shard.id, cursor, kListPageSize); });
    DODECA_CO_RETURN_IF_ERROR(ids);
    // A new record before the cursor may have replaced one that this page would have listed.
    scan.has_found_link |= cursor != WriteId{} && shard.incomplete_link_count != initial_link_count;
    const bool is_last_page = ids->size() < kListPageSize;
    shard.skipped_writes.retain_page(cursor, *ids, is_last_page);
    if (ids->empty()) co_return status;
    DODECA_CO_RETURN_IF_ERROR(find_cause(shard.id));
    // A write that cannot be repaired yet does not delay the later ones.
    if (const Status result = co_await repair_page(shard, *ids, scan); !result) {
      status = result;
    }
    if (is_last_page || has_error_code(status, ErrorCode::kNoSpace)) co_return status;
    cursor = ids->back();
    if (++cursor.random == 0) ++cursor.timestamp_us;
    co_await connection_.get_runtime().yield_to_event_loop();
  }
}

Task<Status> PieceRepairer::copy_unlinked_blobs(ShardId shard) {
  const Result<Cause> cause = find_cause(shard);
  const GroupRoute route = make_route(*connection_.get_map(), shard.group);
  const Holder& source = route.holders[(cause == Cause::kMoveCopy ? 0 : kSlotCount) + shard.slot];
  if ((cause != Cause::kMoveCopy && cause != Cause::kMoveRemainder) || !source.is_up ||
      connection_.get_map()->header.feature_version < kFeatureVersion3) {
    co_return {};
  }
  const MoveStep step{shard, *cause, route, source.address};
  Status status = co_await copy_unfinished_uploads(step);
  if (status) status = co_await copy_superseded_blobs(step);
  // A throttled retry would find new blobs after each fence. The remainder copies the rest.
  const bool defers_to_remainder = *cause == Cause::kMoveCopy && find_cause(shard) == *cause;
  if (defers_to_remainder || !has_error_code(status, ErrorCode::kStaleEpoch)) co_return {};
  co_return status;
}

Task<Status> PieceRepairer::copy_unfinished_uploads(const MoveStep& step) {
  ListUnlinkedBlobsRequest request{step.route.make_header(step.shard.slot),
                                   {get_write_horizon(*connection_.get_map(), step.shard.group)}};
  while (true) {
    const auto blobs =
        co_await connection_.get_rpc_client().call(step.source, request, kListTimeout);
    DODECA_CO_RETURN_IF_ERROR(blobs);
    RepairRun run{.shard = step.shard,
                  .has_stored_records = false,
                  .max_batch_bytes = std::min(kMaxBatchBytes, move_limiter_.get_burst_bytes())};
    for (const auto& [begin_epoch, id, end_row] : *blobs) {
      WriteRecord record{.id = id, .begin_epoch = begin_epoch};
      record.blobs.push_back({id, std::min<std::uint64_t>(end_row * kRowSize, kMaxBlobSize)});
      co_await add_write(run, record);
    }
    co_await finish_run(run);
    if (!blobs->empty()) DODECA_CO_RETURN_IF_ERROR(check_move_step(step));
    if (blobs->size() < ListUnlinkedBlobsRequest::kPageSize) co_return {};
    request.first = blobs->back();
  }
}

// The reads renew no retention, so the copy of a blob without a download ends at its expiry.
Task<Status> PieceRepairer::copy_superseded_blobs(MoveStep step) {
  const auto list_blobs = [&](bool includes_unrenewed) {
    const ListSupersededBlobsRequest request{step.route.make_header(step.shard.slot),
                                             includes_unrenewed};
    return connection_.get_rpc_client().call(step.source, request, kListTimeout);
  };
  // Before the switch, an unrenewed blob can still expire or be renewed on the source.
  const bool has_switched = step.cause == Cause::kMoveRemainder;
  auto blobs = co_await list_blobs(/*includes_unrenewed=*/false);
  if (blobs && has_switched) {
    const std::uint64_t renewed_bytes = count_piece_bytes(*blobs);
    blobs = co_await list_blobs(/*includes_unrenewed=*/true);
    DODECA_CO_RETURN_IF_ERROR(blobs);
    if (!try_charge_unrenewed_budget(std::max(count_piece_bytes(*blobs), renewed_bytes) -
                                     renewed_bytes)) {
      co_await connection_.get_runtime().sleep_for(kRenewalDelay);
      step.route = make_route(*connection_.get_map(), step.shard.group);
      blobs = co_await list_blobs(/*includes_unrenewed=*/false);
    }
  }
  DODECA_CO_RETURN_IF_ERROR(blobs);
  for (auto entry = blobs->begin(); entry != blobs->end();) {
    RepairRun run{.shard = step.shard,
                  .has_stored_records = false,
                  .has_superseded_blobs = true,
                  .max_batch_bytes = std::min(kMaxBatchBytes, move_limiter_.get_burst_bytes())};
    // No collection frees these blobs before the switch, so they must leave space for other copies.
    const StoreUsage usage = store_.get_usage();
    const std::uint64_t max_used_bytes =
        has_switched ? usage.writable_capacity_bytes : get_shortage_threshold(usage);
    std::uint64_t used_bytes = usage.used_bytes;
    for (; entry != blobs->end() && run.writes.size() < kListPageSize; ++entry) {
      const std::uint64_t piece_size = get_piece_size(entry->blob.size);
      if (used_bytes + piece_size > max_used_bytes) continue;
      used_bytes += piece_size;
      WriteRecord record{.id = entry->blob.id, .begin_epoch = kSupersededBlobEpoch};
      record.blobs.push_back(entry->blob);
      co_await add_write(run, record, entry->first_row);
      if (std::ranges::any_of(run.writes, [](const auto& repair) { return !repair.status; })) break;
    }
    co_await finish_run(run);
    for (const WriteRepair& repair : run.writes) {
      if (!repair.status) co_return check_move_step(step).and_then([&] { return repair.status; });
    }
  }
  co_return {};
}

bool PieceRepairer::try_charge_unrenewed_budget(std::uint64_t byte_count) {
  if (const TimePoint now = connection_.get_runtime().get_time(); now >= unrenewed_refill_time_) {
    unrenewed_refill_time_ = now + kBlobRetention;
    unrenewed_budget_bytes_ = kMaxUnrenewedBytes;
  }
  if (byte_count > unrenewed_budget_bytes_) return false;
  unrenewed_budget_bytes_ -= byte_count;
  return true;
}

Status PieceRepairer::check_move_step(const MoveStep& step) {
  if (find_cause(step.shard) == step.cause && !is_route_stale(connection_, step.route)) return {};
  return make_error(ErrorCode::kStaleEpoch, "the map of epoch={} is superseded",
                    step.route.map_epoch);
}

Task<Result<bool>> PieceRepairer::repair_write_now(ShardId shard, WriteRecord record) {
  count_rare_path("owner repairs for a waiting client");
  RepairRun run{.shard = shard, .is_urgent = true, .max_batch_bytes = kMaxBatchBytes};
  co_await add_write(run, record);
  co_await finish_run(run);
  DODECA_CO_RETURN_IF_ERROR(run.writes[0].status);
  co_return run.writes[0].is_complete;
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
  if (!slot.is_rebuild && status->marks.filled_ownership_epoch != 0) return Cause::kCatchUp;
  if (map->get_node(self).lease) {
    return make_error(ErrorCode::kUnavailable, "a rebuild waits for the release of the lease");
  }
  return Cause::kRebuild;
}

bool PieceRepairer::is_awaited_by_barrier(ShardId shard, Cause cause) const {
  return cause == Cause::kCatchUp &&
         get_barrier_slots(*connection_.get_map(), shard.group).contains(shard.slot);
}

RateLimiter* PieceRepairer::find_limiter(Cause cause) {
  if (cause == Cause::kMoveCopy) return &move_limiter_;
  return cause == Cause::kRebuild ? &rebuild_limiter_ : nullptr;
}

bool PieceRepairer::detect_space_shortage() {
  const StoreUsage usage = store_.get_usage();
  has_lacked_space_ |= usage.is_full || usage.get_live_bytes() >= get_shortage_threshold(usage);
  return has_lacked_space_;
}

Task<Status> PieceRepairer::repair_page(ShardState& shard, const std::vector<WriteId>& ids,
                                        Scan& scan) {
  const Result<Cause> cause = find_cause(shard.id);
  DODECA_CO_RETURN_IF_ERROR(cause);
  Semaphore& concurrent_pages = is_awaited_by_barrier(shard.id, *cause)
                                    ? concurrent_barrier_pages_
                                    : concurrent_pages_.at(to_integer(*cause));
  const Semaphore::Permit permit = co_await concurrent_pages.acquire();
  RepairRun run{.shard = shard.id, .max_batch_bytes = kMaxBatchBytes};
  // These hold no slot: while their blobs are needed, a version or a part links them too.
  std::set<WriteId> staged_link_ids;
  for (const WriteId& id : ids) {
    if (run.is_out_of_space) break;
    if (scan.is_repetition && shard.skipped_writes.contains_write(id)) continue;
    if (shard.skipped_writes.has_valid_staged_proof(id, scan.min_proof_times)) continue;
    const auto write = co_await store_.fetch_write(shard.id, id);
    DODECA_CO_RETURN_IF_ERROR(write);
    scan.has_found_link |= !*write;
    if (!*write || (*write)->has_pieces) {
      shard.skipped_writes.erase_write(id);
      continue;
    }
    if (has_linked_blobs((*write)->record)) {
      scan.has_found_link = true;
      if (!(*write)->record.version) staged_link_ids.insert(id);
    } else if (scan.is_repetition) {
      continue;
    }
    const bool is_skipped =
        shard.skipped_writes.check_proof({id, (*write)->record.get_state()}, scan.min_proof_times);
    if (shard.skipped_writes.contains_write(id)) {
      DODECA_CO_RETURN_IF_ERROR(co_await update_lost_version(shard, (*write)->record));
    }
    if (is_skipped) continue;
    if (const RateLimiter* limiter = find_limiter(*cause)) {
      run.max_batch_bytes = std::min(kMaxBatchBytes, limiter->get_burst_bytes());
    }
    co_await add_write(run, (*write)->record);
  }
  co_await finish_run(run);
  Status status;
  std::vector<WriteId> completed_ids;
  for (const WriteRepair& repair : run.writes) {
    if (repair.status) {
      record_outcome(shard, repair);
      if (repair.is_complete) completed_ids.push_back(repair.write.id);
    } else if (has_error_code(repair.status, ErrorCode::kNotFound) &&
               shard.role == ShardRole::kOwner) {
      const bool is_provisional = !staged_link_ids.contains(repair.write.id);
      shard.skipped_writes.add_proof(repair.write, repair.start_time, is_provisional);
    } else if (!has_error_code(status, ErrorCode::kNoSpace)) {
      status = repair.status;
    }
  }
  if (*cause == Cause::kMoveRemainder && !completed_ids.empty()) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await read_back_writes(store_, shard.id, std::move(completed_ids)));
  }
  for (const WriteRepair& repair : run.writes) {
    if (repair.write.state != WriteState::kStaged ||
        !shard.skipped_writes.contains_write(repair.write.id))
      continue;
    const auto write = co_await store_.fetch_write(shard.id, repair.write.id);
    if (write && *write && !(*write)->record.version)
      shard.skipped_writes.record_staged_state(repair.write.id);
  }
  co_return status;
}

Task<Status> PieceRepairer::update_lost_version(ShardState& shard, const WriteRecord& record) {
  if (shard.role != ShardRole::kOwner || !record.version ||
      connection_.get_map()->deleted_buckets.contains(record.key.bucket)) {
    co_return {};
  }
  const Result<KeyState> state =
      co_await store_.run_lookups([&] { return store_.find_key_state(shard.id, record.key); });
  DODECA_CO_RETURN_IF_ERROR(state);
  if (shard.skipped_writes.confirm_version(record.id, connection_.get_runtime().get_time()) &&
      shard.skipped_writes.set_lost(record.id, record.key,
                                    state->highest_tag == record.version->tag)) {
    log_error("bucket_id={} key=\"{}\" in group={} has fewer than {} pieces",
              to_integer(record.key.bucket), record.key.name, to_integer(shard.id.group),
              kDataSlotCount);
  }
  co_return {};
}

Task<> PieceRepairer::add_write(RepairRun& run, const WriteRecord& record, RowIndex first_row) {
  WriteRepair& repair = run.writes.emplace_back(WriteSummary{record.id, record.get_state()},
                                                connection_.get_runtime().get_time());
  repair.begin_epoch = record.begin_epoch;
  for (const BlobReference& blob : record.blobs) {
    Result<std::vector<RowIndex>> rows =
        co_await store_.run_lookups([&] { return store_.find_missing_rows(run.shard, blob); });
    if (!rows) {
      repair.status = Failure(rows.error());
      co_return;
    }
    std::erase_if(*rows, [&](RowIndex row) {
      return row < first_row ||
             (run.has_superseded_blobs && store_.is_row_retained(run.shard.group, blob.id, row));
    });
    for (const BlockRange& range : split_into_ranges(blob, *rows, !record.version)) {
      PendingBatch& batch = run.batch;
      batch.blocks.ranges.push_back(range);
      batch.writes.push_back(&repair);
      batch.byte_count += range.get_byte_count();
      batch.row_count += range.row_count;
      if (batch.byte_count >= run.max_batch_bytes ||
          batch.row_count + kRowsPerRange > kMaxRowsPerFetch) {
        co_await start_batch(run);
      }
      if (!repair.status || repair.is_abandoned) co_return;
    }
  }
}

Task<> PieceRepairer::finish_run(RepairRun& run) {
  if (run.batch.row_count > 0) co_await start_batch(run);
  co_await run.fetches.join_all();
}

Task<> PieceRepairer::start_batch(RepairRun& run) {
  PendingBatch batch = std::exchange(run.batch, {});
  batch.blocks.shard = run.shard;
  batch.blocks.skips_renewal = run.has_superseded_blobs;
  Result<Cause> cause = find_cause(run.shard);
  Semaphore::Permit permit;
  if (cause && !run.is_urgent) {
    if (RateLimiter* limiter = find_limiter(*cause))
      co_await limiter->acquire_bytes(batch.byte_count);
    // The slot is unavailable until the remainder has arrived, so it is charged without waiting.
    if (*cause == Cause::kMoveRemainder) move_limiter_.charge_bytes(batch.byte_count);
    const bool is_barrier_owner = is_awaited_by_barrier(run.shard, *cause);
    const std::uint64_t cost =
        batch.byte_count +
        batch.writes.size() * (is_barrier_owner ? kBarrierRangeOverheadBytes : kRangeOverheadBytes);
    permit = co_await (*cause == Cause::kMoveCopy ? buffered_copy_bytes_.acquire(cost)
                                                  : buffered_bytes_.acquire(cost * kDataSlotCount));
    batch.blocks.work_class = *cause == Cause::kMoveCopy ? WorkClass::kMove : WorkClass::kRepair;
    co_await connection_.get_runtime().get_scheduler().wait_for_turn(
        is_barrier_owner ? WorkClass::kUrgent : batch.blocks.work_class,
        WorkScheduler::compute_cost(batch.writes.size(), batch.byte_count));
    cause = find_cause(run.shard);
    batch.blocks.is_rebuild = cause == Cause::kRebuild;
  }
  if (!cause) {
    for (WriteRepair* repair : batch.writes) repair->status = Failure(cause.error());
    co_return;
  }
  // In a rebuild, the lost disk may have been one of the 10.
  batch.blocks.requires_write_quorum =
      !run.is_urgent && *cause != Cause::kRebuild && detect_space_shortage();
  run.fetches.spawn(fetch_batch(run, std::move(batch), *cause, std::move(permit)));
  // No permit bounds the memory of an urgent repair.
  if (run.is_urgent) co_await run.fetches.join_all();
}

Task<> PieceRepairer::fetch_batch(RepairRun& run, PendingBatch batch, Cause cause,
                                  Semaphore::Permit /*permit*/) {
  BatchBlocks blocks =
      co_await (cause == Cause::kMoveCopy ? copy_batch(batch.blocks)
                                          : recover_blocks(connection_, batch.blocks));
  TaskScope writes;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    writes.spawn(store_range(run, batch.blocks.ranges[index], std::move(blocks[index]), cause,
                             *batch.writes[index]));
  }
  co_await writes.join_all();
}

Task<BatchBlocks> PieceRepairer::copy_batch(const BlockBatch& batch) {
  while (true) {
    BatchBlocks blocks = co_await copy_blocks_from_owner(connection_, batch);
    if (!has_error_code(blocks.front(), ErrorCode::kOverloaded)) co_return blocks;
    co_await connection_.get_runtime().sleep_for(kOverloadRetryDelay);
    if (find_cause(batch.shard) != Cause::kMoveCopy) co_return blocks;
  }
}

Task<> PieceRepairer::store_range(RepairRun& run, BlockRange range,
                                  Result<std::vector<Block>> blocks, Cause cause,
                                  WriteRepair& repair) {
  const ShardId shard = run.shard;
  if (!blocks) {
    repair.status = Failure(blocks.error());
    co_return;
  }
  if (blocks->size() < range.row_count) {
    repair.is_complete = false;
    // The decodable rows of a damaged version are still worth keeping.
    const auto write = co_await store_.fetch_write(shard, repair.write.id);
    repair.is_abandoned = range.is_staged || !write || !*write;
    if (blocks->empty()) co_return;
  }
  // The refill of a replaced data directory also follows discarded rows.
  const bool is_damaged = cause != Cause::kRebuild && co_await store_.run_lookups([&] {
    return store_.has_discarded_rows(shard, range.blob.id);
  });
  const Result<std::uint64_t> written_bytes =
      co_await store_.put_blocks(shard, range.blob.id, std::move(*blocks),
                                 {.write = make_background_write(),
                                  .begin_epoch = run.has_stored_records ? 0 : repair.begin_epoch,
                                  .requires_link = run.has_stored_records});
  if (!written_bytes) {
    repair.status = Failure(written_bytes.error());
    run.is_out_of_space |= has_error_code(written_bytes, ErrorCode::kNoSpace);
    co_return;
  }
  if (ShardState* state = table_.find_state(shard.group)) state->backlog.clear_failed_passes();
  if (cause == Cause::kMoveCopy) {
    copy_times_by_source_[connection_.get_map()->get_slot(shard).owner] =
        connection_.get_runtime().get_time();
  }
  (is_damaged                 ? traffic_.scrub_repaired_bytes
   : cause == Cause::kCatchUp ? traffic_.catch_up_bytes
   : cause == Cause::kRebuild ? traffic_.rebuilt_bytes
                              : traffic_.moved_bytes) += *written_bytes;
}

void PieceRepairer::record_outcome(ShardState& shard, const WriteRepair& repair) {
  if (repair.is_complete) {
    shard.skipped_writes.erase_write(repair.write.id);
    return;
  }
  count_rare_path("repair skips an undecodable write");
  shard.skipped_writes.add_proof(repair.write, repair.start_time);
}

}  // namespace dodeca
