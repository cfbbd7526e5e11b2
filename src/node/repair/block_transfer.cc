#include "node/repair/block_transfer.h"

#include "codec/blob_encoder.h"
#include "codec/layout.h"
#include "map/slot_holders.h"
#include "node/repair/batch_remainder.h"
#include "node/repair/home_fetch.h"
#include "node/repair/piece_decoder.h"
#include "record/tail_key.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// Each small piece costs its source a lookup, and may cost a seek.
constexpr std::size_t kMaxRangesPerBatch = 64;

// Returns the first of `rows` and those that follow it without a gap, up to `max_row_count`.
BlockRange take_range(const BlobReference& blob, std::span<const RowIndex>& rows,
                      RowIndex max_row_count, bool is_staged) {
  // The manifest would only lengthen the request to a decoder.
  BlockRange range{{blob.id, blob.size, blob.layout}, rows.front(), 0, is_staged};
  while (range.row_count < std::min<std::size_t>(max_row_count, rows.size()) &&
         rows[range.row_count] == range.first_row + range.row_count) {
    ++range.row_count;
  }
  rows = rows.subspan(range.row_count);
  return range;
}

}  // namespace

Task<> BlockTransfer::add_write(const WriteRecord& record) {
  // The missing anchor of a staged head may have been freed, and then that head must fail.
  if (record.version && has_anchor(record)) return add_anchor(record);
  return add_item(
      {.write = {record.id, record.get_state()}, .copy_key_hash = find_copy_key_hash(record)},
      record.blobs, 0);
}

// Needs no other holder, so an anchor is never lost.
Task<> BlockTransfer::add_anchor(const WriteRecord& record) {
  TransferItem& item = items_.emplace_back(TransferItem{.write = {record.id, record.get_state()},
                                                        .start_time = context_.runtime.get_time()});
  const Result<RepairCause> cause = context_.find_cause(shard_);
  if (!cause) {
    item.status = Failure(cause.error());
    co_return;
  }
  const BlobReference& anchor = record.blobs.front();
  BlobEncoder encoder(anchor.layout);
  Buffer content = Buffer::copy_from(kAnchorContent);
  encoder.append_prefix(content);
  encoder.end_blob();
  BlocksBySlot blocks;
  encoder.encode_next_row(anchor.id, blocks);
  fetches_.spawn(store_range({anchor, 0, 1}, std::move(blocks[shard_.slot]), *cause, item));
}

Task<> BlockTransfer::add_unlinked_blob(UnlinkedBlob blob) {
  const BlobReference rows{blob.id, std::min<std::uint64_t>(blob.end_row * kRowSize, kMaxBlobSize)};
  co_await add_item({{blob.id, WriteState::kStaged}, blob.begin_epoch, blob.placement_hash},
                    {&rows, 1}, 0);
}

Task<> BlockTransfer::add_superseded_blob(SupersededBlob entry) {
  co_await add_item({{entry.blob.id, WriteState::kStaged}}, {&entry.blob, 1}, entry.first_row);
}

Task<> BlockTransfer::finish_items() {
  if (batch_.row_count > 0) co_await start_batch();
  co_await fetches_.join_all();
}

Task<> BlockTransfer::add_item(TransferItem new_item, std::span<const BlobReference> blobs,
                               RowIndex first_row) {
  TransferItem& item = items_.emplace_back(std::move(new_item));
  item.start_time = context_.runtime.get_time();
  for (const BlobReference& blob : blobs) {
    if (!is_known_layout(blob.layout)) {
      item.status = make_error(ErrorCode::kInvalidArgument, "unknown blob layout={}",
                               to_integer(blob.layout));
      co_return;
    }
    Result<std::vector<RowIndex>> rows =
        co_await store_.run_lookups([&] { return store_.find_missing_rows(shard_, blob); });
    if (!rows) {
      item.status = Failure(rows.error());
      co_return;
    }
    std::erase_if(*rows, [&](RowIndex row) {
      return row < first_row || (kind_ == TransferKind::kSupersededBlobs &&
                                 store_.is_row_retained(shard_.group, blob.id, row));
    });
    for (std::span<const RowIndex> remaining_rows = *rows; !remaining_rows.empty();) {
      const RowIndex max_row_count = std::min<std::uint64_t>(
          {kMaxBlocksPerMessage, get_max_batch_row_count() - batch_.row_count,
           std::max(max_batch_bytes_, kShortBatchBytes) / kMaxBlockSize});
      const BlockRange range =
          take_range(blob, remaining_rows, max_row_count, item.write.state == WriteState::kStaged);
      batch_.blocks.ranges.push_back(range);
      batch_.items.push_back(&item);
      batch_.byte_count += range.get_byte_count();
      batch_.row_count += range.row_count;
      if (is_batch_full()) co_await start_batch();
      if (!item.status || item.is_abandoned) co_return;
    }
  }
}

RowIndex BlockTransfer::get_max_batch_row_count() const {
  return context_.connection.get_map()->header.feature_version >= kFeatureVersion4
             ? kMaxRowsPerFetch
             : kMaxRowsPerFetchBeforeVersion4;
}

bool BlockTransfer::is_batch_full() const {
  // More bytes of small pieces would only hold more memory.
  const bool has_small_pieces = batch_.byte_count <= batch_.items.size() * kMaxBlockSize;
  return batch_.byte_count >=
             (has_small_pieces ? std::min(max_batch_bytes_, kShortBatchBytes) : max_batch_bytes_) ||
         batch_.row_count >= get_max_batch_row_count() || batch_.items.size() >= kMaxRangesPerBatch;
}

Task<> BlockTransfer::start_batch() {
  const bool is_urgent = kind_ == TransferKind::kAwaitedWrite;
  PendingBatch batch = std::exchange(batch_, {});
  batch.blocks.shard = shard_;
  batch.blocks.skips_renewal = kind_ == TransferKind::kSupersededBlobs;
  Result<RepairCause> cause = context_.find_cause(shard_);
  RepairWindow::Reservation reservation;
  if (is_urgent) {
    reservation = context_.budget.charge_urgent_batch(batch.blocks);
  } else if (cause) {
    const bool is_barrier_owner =
        is_awaited_by_barrier(*context_.connection.get_map(), shard_, *cause);
    batch.blocks.work_class =
        *cause == RepairCause::kMoveCopy ? WorkClass::kMove : WorkClass::kRepair;
    Result<RepairWindow::Reservation> result =
        co_await context_.budget.acquire_batch(*cause, batch.blocks, deadline_);
    if (!result) {
      for (TransferItem* item : batch.items) item->status = Failure(result.error());
      co_return;
    }
    reservation = std::move(*result);
    co_await context_.runtime.get_scheduler().wait_for_turn(
        is_barrier_owner ? WorkClass::kUrgent : batch.blocks.work_class,
        WorkScheduler::compute_cost(batch.items.size(), batch.byte_count));
    cause = context_.find_cause(shard_);
    batch.blocks.is_rebuild = cause == RepairCause::kRebuild;
  }
  if (!cause) {
    for (TransferItem* item : batch.items) item->status = Failure(cause.error());
    co_return;
  }
  // In a rebuild, the lost disk may have been one of the 10.
  batch.blocks.requires_write_quorum = !is_urgent && *cause != RepairCause::kRebuild &&
                                       context_.budget.detect_space_shortage(store_.get_usage());
  fetches_.spawn(fetch_batch(std::move(batch), *cause, std::move(reservation)));
  // No window bounds the memory of an urgent repair.
  if (is_urgent) co_await fetches_.join_all();
}

Task<> BlockTransfer::fetch_batch(PendingBatch batch, RepairCause cause,
                                  RepairWindow::Reservation reservation) {
  BatchBlocks blocks;
  if (cause == RepairCause::kMoveCopy) {
    blocks = co_await copy_batch(batch.blocks, reservation);
  } else if (cause == RepairCause::kCatchUp && kind_ == TransferKind::kStoredWrites &&
             !is_long_batch(batch.blocks)) {
    blocks = co_await catch_up_batch(batch, reservation);
  } else {
    blocks = co_await decode_batch(context_, batch.blocks, reservation);
  }
  TaskScope writes;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    writes.spawn(store_range(batch.blocks.ranges[index], std::move(blocks[index]), cause,
                             *batch.items[index]));
  }
  co_await writes.join_all();
}

// The writes of a catch-up are recent, so the homes still have most of the small ones.
Task<BatchBlocks> BlockTransfer::catch_up_batch(const PendingBatch& batch,
                                                RepairWindow::Reservation& reservation) {
  std::vector<std::optional<std::uint64_t>> key_hashes;
  key_hashes.reserve(batch.items.size());
  for (const TransferItem* item : batch.items) key_hashes.push_back(item->copy_key_hash);
  BatchBlocks blocks =
      co_await fetch_blocks_from_homes(context_.connection, batch.blocks, key_hashes, reservation);
  if (const BatchRemainder remainder(batch.blocks, blocks); !remainder.is_empty())
    remainder.fill_blocks(co_await decode_batch(context_, remainder.get_batch(), reservation),
                          blocks);
  co_return blocks;
}

Task<BatchBlocks> BlockTransfer::copy_batch(const BlockBatch& batch,
                                            const RepairWindow::Reservation& reservation) {
  while (true) {
    BatchBlocks blocks = co_await copy_blocks_from_owner(context_.connection, batch, reservation);
    if (!has_error_code(blocks.front(), ErrorCode::kOverloaded)) co_return blocks;
    co_await context_.runtime.sleep_for(kOverloadRetryDelay);
    if (context_.find_cause(shard_) != RepairCause::kMoveCopy) co_return blocks;
  }
}

Task<> BlockTransfer::store_range(BlockRange range, Result<std::vector<Block>> blocks,
                                  RepairCause cause, TransferItem& item) {
  if (!blocks) {
    item.status = Failure(blocks.error());
    co_return;
  }
  if (blocks->size() < range.row_count) {
    item.is_complete = false;
    // The decodable rows of a damaged version are still worth keeping.
    const auto write = co_await store_.fetch_write(shard_, item.write.id);
    item.is_abandoned = range.is_staged || !write || !*write;
    if (blocks->empty()) co_return;
  }
  // The refill of a replaced data directory also follows discarded rows.
  const bool is_damaged = cause != RepairCause::kRebuild && co_await store_.run_lookups([&] {
    return store_.has_discarded_rows(shard_, range.blob.id);
  });
  const bool is_linked =
      kind_ == TransferKind::kStoredWrites || kind_ == TransferKind::kAwaitedWrite;
  Semaphore::Permit permit;
  if (kind_ != TransferKind::kAwaitedWrite)
    permit = co_await context_.budget.acquire_write(range.get_byte_count());
  const PlacementGroup& group = context_.connection.get_map()->get_group(shard_.group);
  if (kind_ != TransferKind::kSupersededBlobs &&
      (cause == RepairCause::kMoveCopy || !list_former_owners(group, shard_.slot).empty())) {
    context_.verifier.add_pending_rows(
        shard_, {range.blob.id, range.first_row, range.row_count, /*skips_renewal=*/true});
  }
  const Result<std::uint64_t> written_bytes = co_await store_.put_blocks(
      shard_, range.blob.id, std::move(*blocks),
      {.write = make_background_write(),
       .begin_epoch = item.begin_epoch,
       .requires_link = is_linked,
       .purpose =
           kind_ == TransferKind::kSupersededBlobs ? BlobPurpose::kDownload : BlobPurpose::kWrite,
       .placement_hash = item.placement_hash});
  if (!written_bytes) {
    item.status = Failure(written_bytes.error());
    is_out_of_space_ |= has_error_code(written_bytes, ErrorCode::kNoSpace);
    co_return;
  }
  record_stored_bytes(cause, is_damaged, *written_bytes);
}

void BlockTransfer::record_stored_bytes(RepairCause cause, bool is_damaged,
                                        std::uint64_t byte_count) {
  if (ShardState* state = context_.table.find_state(shard_.group))
    state->backlog.clear_failed_passes();
  if (cause == RepairCause::kMoveCopy) {
    context_.copy_times_by_source[context_.connection.get_map()->get_slot(shard_).owner] =
        context_.runtime.get_time();
  }
  TrafficCounters& traffic = context_.traffic;
  (is_damaged                       ? traffic.scrub_repaired_bytes
   : cause == RepairCause::kCatchUp ? traffic.catch_up_bytes
   : cause == RepairCause::kRebuild ? traffic.rebuilt_bytes
                                    : traffic.moved_bytes) += byte_count;
}

}  // namespace dodeca
