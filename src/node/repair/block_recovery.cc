#include "node/repair/block_recovery.h"

#include <numeric>

#include "codec/layout.h"
#include "common/rare_path.h"
#include "node/repair/repair_calls.h"
#include "node/services/piece_source.h"
#include "node/services/request_validation.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {
namespace {

Future<Result<GetPiecesResponse>> request_ranges(ClusterConnection& connection, Address address,
                                                 const ShardHeader& header, const BlockBatch& batch,
                                                 const RangeIndexes& indexes) {
  GetPiecesRequest request{.header = header, .work_class = batch.work_class};
  for (const std::size_t index : indexes) {
    const BlockRange& range = batch.ranges[index];
    request.ranges.push_back(
        {range.blob.id, range.first_row, range.row_count, batch.skips_renewal});
    if (batch.is_rebuild) request.rebuild_bytes += range.get_byte_count();
  }
  return connection.get_rpc_client().call(address, request, PieceSource::kRequestTimeout);
}

RangeIndexes list_all_ranges(const BlockBatch& batch) {
  RangeIndexes indexes(batch.ranges.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

SlotSet get_present_slots(const RowBlocks& row) {
  SlotSet slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (row[slot]) slots.insert(slot);
  }
  return slots;
}

// Asks holders in order of preference, and no more of them than could be needed.
class BlockRecovery {
 public:
  BlockRecovery(ClusterConnection& connection, const BlockBatch& batch,
                const RepairWindow::Reservation& reservation, TimePoint deadline)
      : connection_(connection),
        batch_(batch),
        window_(reservation.get_window()),
        deadline_(deadline),
        route_(make_route(*connection.get_map(), batch.shard.group)),
        replies_(reservation, batch_bytes_) {
    for (const BlockRange& range : batch.ranges) rows_.emplace_back(range.row_count);
    add_holder(batch.shard.slot, route_.holders[kSlotCount + batch.shard.slot], false);
    for (const SlotIndex slot : list_source_slots(batch)) {
      add_holder(slot, route_.holders[slot], route_.available_slots.contains(slot));
      add_holder(slot, route_.holders[kSlotCount + slot], false);
    }
    for (HolderIndex index = kHolderCount; index < std::ssize(route_.holders); ++index) {
      const Holder& holder = route_.holders[index];
      // After the release of its slot, no repair waits for a retained holder that is down.
      if (holder.is_up || route_.holders[kSlotCount + holder.slot].node != kNoNode) {
        add_holder(holder.slot, holder, false);
      }
    }
  }

  Task<BatchBlocks> recover_batch() {
    const Status status = co_await collect_blocks();
    is_collection_finished_ = true;
    BatchBlocks blocks;
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      if (count_needed_blocks(index) == 0) {
        if (is_long_) co_await connection_.get_runtime().yield_to_event_loop();
        blocks.push_back(decode_range(index));
      } else if (needs_only_out_holders(index)) {
        blocks.emplace_back(make_error(ErrorCode::kNotFound, "a row needs a holder that is out"));
      } else {
        blocks.emplace_back(Failure(status.error()));
      }
    }
    co_return blocks;
  }

 private:
  enum class Rank { kSameSlot, kAvailable, kSlow, kResponsive, kUnresponsive };
  struct Source {
    SlotIndex slot = 0;
    NodeId node{};
    Address address;
    Rank rank = Rank::kAvailable;
    bool is_counted_as_down = false;
    bool is_out = false;
    RangeIndexes requested_ranges;
    std::optional<TimePoint> call_time;  // Empty unless a call is pending.
  };

  // Succeeds when every row is decided.
  Task<Status> collect_blocks() {
    Runtime& runtime = connection_.get_runtime();
    if (holders_.empty()) co_return make_error(ErrorCode::kUnavailable, "every holder is lost");
    ask_holders(holders_.front().rank == Rank::kSameSlot ? 1 : plan_repair(0).source_count);
    // Giving up on a holder that is only busy would waste the reads of the others.
    std::vector<std::size_t> busy_indexes;
    TimePoint retry_time = kNoDeadline;
    while (replies_.get_pending_count() > 0 || !busy_indexes.empty()) {
      if (replies_.get_pending_count() == 0) co_await runtime.sleep_until(retry_time);
      const TimePoint hedge_time =
          asked_count_ < holders_.size()
              ? runtime.get_time() + (is_long_ ? kSilenceCheckInterval : get_short_hedge_delay())
              : kNoDeadline;
      auto reply = co_await replies_.receive_reply(std::min(hedge_time, retry_time));
      if (!reply) {
        if (can_hedge_help() && (!is_long_ || has_stalled_call())) ask_holders(holders_.size());
        if (runtime.get_time() >= deadline_) busy_indexes.clear();
        for (const std::size_t index : std::exchange(busy_indexes, {})) send_request(index);
        retry_time = kNoDeadline;
        continue;
      }
      auto& [holder_index, response] = *reply;
      holders_[holder_index].call_time.reset();
      if (has_error_code(response, ErrorCode::kStaleEpoch)) co_return Failure(response.error());
      if (has_error_code(response, ErrorCode::kOverloaded) &&
          batch_.work_class != WorkClass::kUrgent) {
        busy_indexes.push_back(holder_index);
        retry_time = std::min(retry_time, runtime.get_time() + kOverloadRetryDelay);
      }
      store_response(holders_[holder_index], response);
      int needed_count = 0;
      for (std::size_t index = 0; index < rows_.size(); ++index) {
        needed_count = std::max(needed_count, count_needed_blocks(index));
      }
      if (needed_count == 0) co_return {};
      ask_holders(needed_count);
    }
    co_return make_error(ErrorCode::kUnavailable, "too few holders of group={} answered",
                         to_integer(route_.group));
  }

  Duration get_short_hedge_delay() const {
    if (batch_.work_class == WorkClass::kUrgent) return kShortBatchHedgeDelay;
    return std::max(kShortBatchHedgeDelay, replies_.get_expected_latency());
  }

  // If more calls are late than the spare holders can replace, this node's own link is slow.
  bool can_hedge_help() const {
    return batch_.work_class == WorkClass::kUrgent ||
           std::cmp_less_equal(replies_.get_pending_count(), holders_.size() - asked_count_);
  }

  bool has_stalled_call() const {
    const Duration latency = replies_.get_expected_latency();
    const TimePoint now = connection_.get_runtime().get_time();
    const bool is_stalled = std::ranges::any_of(holders_, [&](const Source& holder) {
      return holder.call_time &&
             (now - *holder.call_time >= std::max(kLongBatchHedgeDelay, 2 * latency) ||
              connection_.get_rpc_client().get_unresponsive_duration(holder.address) >
                  std::max(kMaxSilence, latency));
    });
    if (is_stalled) count_rare_path("a long batch replaces a stalled source");
    return is_stalled;
  }

  void add_holder(SlotIndex slot, const Holder& peer, bool is_available) {
    if (peer.node == kNoNode || peer.is_declared_lost) return;
    Rank rank = is_available ? Rank::kAvailable : Rank::kResponsive;
    if (is_available && window_.is_slow(peer.node)) rank = Rank::kSlow;
    if (slot == batch_.shard.slot) rank = Rank::kSameSlot;
    if (!peer.is_up || connection_.get_rpc_client().get_unresponsive_duration(peer.address) >
                           (is_long_ ? kMaxSilence : kShortBatchHedgeDelay)) {
      rank = Rank::kUnresponsive;
    }
    // The source of a move is deleted after a skip, so it is awaited until it is lost.
    const bool is_counted_as_down =
        !peer.is_up && (slot != batch_.shard.slot || peer.is_out ||
                        connection_.get_map()->get_slot(batch_.shard).is_rebuild);
    holders_.insert(std::ranges::upper_bound(holders_, rank, {}, &Source::rank),
                    {slot, peer.node, peer.address, rank, is_counted_as_down, peer.is_out});
    ++unanswered_counts_[slot];
    down_counts_[slot] += is_counted_as_down;
    out_counts_[slot] += peer.is_out;
  }

  // Asks further holders until `pending_count` calls are pending.
  void ask_holders(int pending_count) {
    for (; replies_.get_pending_count() < pending_count && asked_count_ < holders_.size();
         ++asked_count_) {
      Source& holder = holders_[asked_count_];
      // The reply is evidence for every row, so it may omit only the ranges that need none.
      for (std::size_t index = 0; index < rows_.size(); ++index) {
        if (!std::ranges::all_of(rows_[index], [&](const RowBlocks& row) {
              return has_enough_blocks(row, index);
            })) {
          holder.requested_ranges.push_back(index);
        }
      }
      if (replies_.get_pending_count() + answered_count_ >= kDataSlotCount)
        hedge_reservations_.push_back(window_.charge_bytes(batch_bytes_));
      send_request(asked_count_);
    }
  }

  void send_request(std::size_t holder_index) {
    Source& holder = holders_[holder_index];
    holder.call_time = connection_.get_runtime().get_time();
    replies_.add_call(holder_index, holder.node,
                      request_ranges(connection_, holder.address, route_.make_header(holder.slot),
                                     batch_, holder.requested_ranges));
  }

  void store_response(const Source& holder, Result<GetPiecesResponse>& response) {
    if (!validate_response(batch_, holder.requested_ranges, holder.slot, response)) return;
    ++answered_count_;
    --unanswered_counts_[holder.slot];
    down_counts_[holder.slot] -= holder.is_counted_as_down;
    out_counts_[holder.slot] -= holder.is_out;
    for (std::size_t position = 0; position < response->blocks.size(); ++position) {
      const std::size_t index = holder.requested_ranges[position];
      for (Block& block : response->blocks[position]) {
        rows_[index][block.row - batch_.ranges[index].first_row][holder.slot] = std::move(block);
      }
    }
  }

  // Returns the most blocks that an undecided row of the range lacks for its decoding.
  int count_needed_blocks(std::size_t index) const {
    int needed_count = 0;
    for (const RowBlocks& row : rows_[index]) {
      if (is_decided(row, index)) continue;
      needed_count = std::max(needed_count, get_required_count(index) - count_sources(row, index));
    }
    return needed_count;
  }

  bool is_decided(const RowBlocks& row, std::size_t range_index) const {
    return (is_collection_finished_ ? is_recoverable(row, range_index)
                                    : has_enough_blocks(row, range_index)) ||
           lacks_write_quorum(row, range_index) ||
           is_proven_lost(row, batch_.ranges[range_index].is_staged);
  }

  RepairPlan plan_repair(std::size_t range_index) const {
    return get_layout(batch_.ranges[range_index].blob.layout).plan_repair(batch_.shard.slot);
  }

  int count_sources(const RowBlocks& row, std::size_t range_index) const {
    return (get_present_slots(row) & plan_repair(range_index).source_slots).size();
  }

  int get_required_count(std::size_t range_index) const {
    return batch_.requires_write_quorum && batch_.ranges[range_index].is_staged
               ? kWriteQuorum
               : plan_repair(range_index).source_count;
  }

  bool has_enough_blocks(const RowBlocks& row, std::size_t range_index) const {
    return row[batch_.shard.slot] ||
           count_sources(row, range_index) >= get_required_count(range_index);
  }

  bool lacks_write_quorum(const RowBlocks& row, std::size_t range_index) const {
    if (get_required_count(range_index) != kWriteQuorum || row[batch_.shard.slot]) return false;
    int lacking_count = 0;
    for (int slot = 0; slot < kSlotCount; ++slot)
      lacking_count += !row[slot] && unanswered_counts_[slot] == 0;
    return lacking_count > kSlotCount - kWriteQuorum;
  }

  bool is_recoverable(const RowBlocks& row, std::size_t range_index) const {
    return row[batch_.shard.slot] ||
           count_sources(row, range_index) >= plan_repair(range_index).source_count;
  }

  bool is_proven_lost(const RowBlocks& row, bool is_staged) const {
    int lacking_count = 0;
    int down_count = 0;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (row[slot]) continue;
      const int unanswered_count = unanswered_counts_[slot];
      lacking_count += unanswered_count == 0;
      down_count += unanswered_count > 0 && unanswered_count == down_counts_[slot];
    }
    // A write that 3 slots lack was never staged on 10, unless a disk was lost besides the holders
    // that are down. Waiting for those would let a crashed writer block a rebuild forever.
    const bool is_abandoned = is_staged && lacking_count > kSlotCount - kWriteQuorum;
    return lacking_count + (is_abandoned ? down_count : 0) > kParitySlotCount;
  }

  // Returns whether every row of the range would be decided if the holders that are out had no
  // blocks. A row that another silent holder could decide needs a retry instead of a skip.
  bool needs_only_out_holders(std::size_t index) const {
    return std::ranges::all_of(rows_[index], [&](const RowBlocks& row) {
      int absent_count = 0;
      for (int slot = 0; slot < kSlotCount; ++slot) {
        absent_count += !row[slot] && unanswered_counts_[slot] == out_counts_[slot];
      }
      return absent_count > kParitySlotCount || is_decided(row, index);
    });
  }

  Result<std::vector<Block>> decode_range(std::size_t index) {
    const BlobReference& blob = batch_.ranges[index].blob;
    const SlotSet own_slot = SlotSet::make_single(batch_.shard.slot);
    std::vector<Block> blocks;
    for (RowBlocks& row : rows_[index]) {
      if (!is_recoverable(row, index) || lacks_write_quorum(row, index)) continue;
      DODECA_RETURN_IF_ERROR(get_layout(blob.layout).reconstruct_row(blob.id, row, own_slot));
      blocks.push_back(std::move(*row[batch_.shard.slot]));
    }
    return blocks;
  }

  ClusterConnection& connection_;
  const BlockBatch& batch_;
  RepairWindow& window_;
  const TimePoint deadline_;
  const std::uint64_t batch_bytes_ = batch_.count_bytes();
  const bool is_long_ = is_long_batch(batch_);
  GroupRoute route_;
  std::vector<Source> holders_;
  std::size_t asked_count_ = 0;
  int answered_count_ = 0;
  bool is_collection_finished_ = false;
  std::array<int, kSlotCount> unanswered_counts_{};
  std::array<int, kSlotCount> down_counts_{};  // Among the unanswered holders.
  std::array<int, kSlotCount> out_counts_{};   // Likewise.
  std::vector<std::vector<RowBlocks>> rows_;   // By range.
  std::vector<RepairWindow::Reservation> hedge_reservations_;
  RepairCalls replies_;
};

}  // namespace

std::vector<SlotIndex> list_source_slots(const BlockBatch& batch) {
  std::vector<SlotIndex> slots;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (slot != batch.shard.slot) slots.push_back(slot);
  }
  // The rotation spreads the blobs over all sources.
  std::ranges::rotate(slots, slots.begin() + batch.ranges[0].blob.id.random % slots.size());
  return slots;
}

Status validate_response(const BlockBatch& batch, const RangeIndexes& indexes, SlotIndex slot,
                         const Result<GetPiecesResponse>& response) {
  DODECA_RETURN_IF_ERROR(response);
  if (response->blocks.size() != indexes.size()) {
    return make_error(ErrorCode::kCorruption, "the response has range_count={}, expected {}",
                      response->blocks.size(), indexes.size());
  }
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    const BlockRange& range = batch.ranges[indexes[position]];
    for (const Block& block : response->blocks[position]) {
      if (block.row - range.first_row >= range.row_count || !has_expected_size(range.blob, block)) {
        return make_error(ErrorCode::kCorruption, "unexpected block with row={} size={}", block.row,
                          block.data.size());
      }
    }
    DODECA_RETURN_IF_ERROR(validate_blocks(range.blob.id, slot, response->blocks[position]));
  }
  return {};
}

BatchBlocks take_verified_blocks(const BlockBatch& batch, Result<GetPiecesResponse> response) {
  const Status status =
      validate_response(batch, list_all_ranges(batch), batch.shard.slot, response);
  if (!status) return BatchBlocks(batch.ranges.size(), Failure(status.error()));
  return BatchBlocks(std::make_move_iterator(response->blocks.begin()),
                     std::make_move_iterator(response->blocks.end()));
}

Task<BatchBlocks> copy_blocks_from_owner(ClusterConnection& connection, const BlockBatch& batch,
                                         const RepairWindow::Reservation& reservation) {
  const SlotIndex slot = batch.shard.slot;
  const GroupRoute route = make_route(*connection.get_map(), batch.shard.group);
  const Holder& owner = route.holders[slot];
  RepairCalls calls(reservation, batch.count_bytes());
  calls.add_call(slot, owner.node,
                 request_ranges(connection, owner.address, route.make_header(slot), batch,
                                list_all_ranges(batch)));
  co_return take_verified_blocks(batch, (co_await calls.receive_reply())->second);
}

Task<BatchBlocks> recover_blocks(ClusterConnection& connection, const BlockBatch& batch,
                                 const RepairWindow::Reservation& reservation, TimePoint deadline) {
  BlockRecovery recovery(connection, batch, reservation, deadline);
  co_return co_await recovery.recover_batch();
}

}  // namespace dodeca
