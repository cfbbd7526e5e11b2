#include "node/reconciliation/block_recovery.h"

#include <numeric>

#include "cluster/owner_round.h"
#include "node/services/request_validation.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kFetchTimeout = 5s;
// Longer than a client's hedge delay: nobody waits for most repairs, and a hedge adds load.
constexpr Duration kMinHedgeDelay = 200ms;
constexpr Duration kMaxHedgeDelay = 1s;

using RangeIndexes = std::vector<std::size_t>;

Future<Result<GetPiecesResponse>> request_ranges(ClusterConnection& connection, Address address,
                                                 const ShardHeader& header, const BlockBatch& batch,
                                                 const RangeIndexes& indexes) {
  GetPiecesRequest request{.header = header, .work_class = batch.work_class};
  for (const std::size_t index : indexes) {
    const BlockRange& range = batch.ranges[index];
    request.ranges.push_back({range.blob.id, range.first_row, range.row_count});
    if (batch.is_rebuild) request.rebuild_bytes += range.get_byte_count();
  }
  return connection.get_rpc_client().call(address, request, kFetchTimeout);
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

int count_blocks(const RowBlocks& row) {
  return std::ranges::count_if(row, &std::optional<Block>::has_value);
}

// Collects blocks in one round, until each row can be decoded or is proven to be lost.
class BlockRecovery {
 public:
  BlockRecovery(ClusterConnection& connection, HedgePolicy& hedge_policy, const BlockBatch& batch)
      : connection_(connection),
        hedge_policy_(hedge_policy),
        batch_(batch),
        route_(make_route(*connection.get_map(), batch.shard.group)) {
    for (const BlockRange& range : batch.ranges) rows_.emplace_back(range.row_count);
    for (HolderIndex holder = 0; holder < kHolderCount; ++holder) {
      if (is_source(holder)) add_to_unanswered_counts(holder, 1);
    }
  }

  Task<BatchBlocks> recover_batch() {
    const Status status = co_await collect_blocks();
    BatchBlocks blocks;
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      if (count_needed_blocks(index) == 0) {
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
  // Succeeds when every row is decided.
  Task<Status> collect_blocks() {
    const auto send = [this](HolderIndex holder) {
      requested_ranges_[holder] = list_unrecoverable_ranges();
      return request_ranges(connection_, route_.holders[holder].address, route_.make_header(holder),
                            batch_, requested_ranges_[holder]);
    };
    // The other holder of the slot may have the blocks that this one lacks.
    const auto handle = [this](HolderIndex holder, GetPiecesResponse& response) {
      store_response(holder, std::move(response));
      return ReplyOutcome::kExhausted;
    };
    return run_owner_round(connection_, route_, make_round_options(), send, handle);
  }

  RoundOptions make_round_options() {
    // The rotation spreads the reads over all sources.
    const SlotIndex first_slot = batch_.compute_source_rotation() % kSlotCount;
    const HolderIndex previous_holder = kSlotCount + batch_.shard.slot;
    // An urgent request bypasses the queues whose latency the policy follows.
    RoundOptions options{
        .includes_previous_holders = true,
        .preferred_holder = previous_holder,
        .first_slot = first_slot,
        .stalled_duration = kMinHedgeDelay,
        .is_exhaustive = true,
        .hedge_policy = batch_.work_class == WorkClass::kUrgent ? nullptr : &hedge_policy_,
        .fixed_hedge_delay = kMinHedgeDelay,
        .retry_deadline = TimePoint::min()};
    for (HolderIndex holder = 0; holder < kHolderCount; ++holder) {
      options.excluded_holders[holder] = !is_source(holder);
    }
    const bool can_copy = is_responsive_source(previous_holder);
    options.get_missing_count = [this, can_copy](bool is_degraded) {
      return can_copy && !is_degraded ? 1 : needed_count_;
    };
    return options;
  }

  bool is_source(HolderIndex holder) const {
    const Holder& peer = route_.holders[holder];
    return holder != batch_.shard.slot && peer.node != kNoNode && !peer.is_declared_lost;
  }

  bool is_responsive_source(HolderIndex holder) const {
    const Holder& peer = route_.holders[holder];
    return is_source(holder) && peer.is_up &&
           connection_.get_rpc_client().get_unresponsive_duration(peer.address) < kMinHedgeDelay;
  }

  void add_to_unanswered_counts(HolderIndex holder, int change) {
    const Holder& peer = route_.holders[holder];
    const SlotIndex slot = get_holder_slot(holder);
    // The source of a move is deleted after a skip, so it is awaited until it is lost.
    const bool is_counted_as_down =
        !peer.is_up && (slot != batch_.shard.slot || peer.is_out || is_rebuilt_slot_);
    unanswered_counts_[slot] += change;
    if (is_counted_as_down) down_counts_[slot] += change;
    if (peer.is_out) out_counts_[slot] += change;
  }

  // A reply is evidence for every row, so it may omit only the ranges that need none.
  RangeIndexes list_unrecoverable_ranges() const {
    RangeIndexes indexes;
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      if (!std::ranges::all_of(rows_[index],
                               [&](const RowBlocks& row) { return is_recoverable(row); })) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void store_response(HolderIndex holder, Result<GetPiecesResponse> response) {
    const RangeIndexes& indexes = requested_ranges_[holder];
    const SlotIndex slot = get_holder_slot(holder);
    if (!validate_response(batch_, indexes, slot, response)) return;
    add_to_unanswered_counts(holder, -1);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      const std::size_t index = indexes[position];
      for (Block& block : response->blocks[position]) {
        rows_[index][block.row - batch_.ranges[index].first_row][slot] = std::move(block);
      }
    }
    update_needed_count();
  }

  void update_needed_count() {
    needed_count_ = 0;
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      needed_count_ = std::max(needed_count_, count_needed_blocks(index));
    }
  }

  // Returns the most blocks that an undecided row of the range lacks for its decoding.
  int count_needed_blocks(std::size_t index) const {
    int needed_count = 0;
    for (const RowBlocks& row : rows_[index]) {
      if (is_decided(row, index)) continue;
      needed_count = std::max(needed_count, kDataSlotCount - count_blocks(row));
    }
    return needed_count;
  }

  bool is_decided(const RowBlocks& row, std::size_t range_index) const {
    return is_recoverable(row) || is_proven_lost(row, batch_.ranges[range_index].is_staged);
  }

  bool is_recoverable(const RowBlocks& row) const {
    return row[batch_.shard.slot] || count_blocks(row) >= kDataSlotCount;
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
    SlotSet own_slot;
    own_slot.insert(batch_.shard.slot);
    std::vector<Block> blocks;
    for (RowBlocks& row : rows_[index]) {
      if (!is_recoverable(row)) continue;
      DODECA_RETURN_IF_ERROR(reconstruct_blocks(batch_.ranges[index].blob.id, row, own_slot));
      blocks.push_back(std::move(*row[batch_.shard.slot]));
    }
    return blocks;
  }

  ClusterConnection& connection_;
  HedgePolicy& hedge_policy_;
  const BlockBatch& batch_;
  GroupRoute route_;
  const bool is_rebuilt_slot_ = connection_.get_map()->get_slot(batch_.shard).is_rebuild;
  std::array<RangeIndexes, kHolderCount> requested_ranges_;
  int needed_count_ = kDataSlotCount;  // The most blocks that an undecided row lacks.
  std::array<int, kSlotCount> unanswered_counts_{};
  std::array<int, kSlotCount> down_counts_{};  // Among the unanswered holders.
  std::array<int, kSlotCount> out_counts_{};   // Likewise.
  std::vector<std::vector<RowBlocks>> rows_;   // By range.
};

}  // namespace

Task<BatchBlocks> copy_blocks_from_owner(ClusterConnection& connection, const BlockBatch& batch) {
  const SlotIndex slot = batch.shard.slot;
  const GroupRoute route = make_route(*connection.get_map(), batch.shard.group);
  RangeIndexes indexes(batch.ranges.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  Result<GetPiecesResponse> response = co_await request_ranges(
      connection, route.holders[slot].address, route.make_header(slot), batch, indexes);
  if (const Status status = validate_response(batch, indexes, slot, response); !status) {
    co_return BatchBlocks(indexes.size(), Failure(status.error()));
  }
  co_return BatchBlocks(std::make_move_iterator(response->blocks.begin()),
                        std::make_move_iterator(response->blocks.end()));
}

HedgePolicy make_recovery_hedge_policy() {
  return {kMinHedgeDelay, kMaxHedgeDelay, kMinHedgeDelay};
}

Task<BatchBlocks> recover_blocks(ClusterConnection& connection, HedgePolicy& hedge_policy,
                                 const BlockBatch& batch) {
  BlockRecovery recovery(connection, hedge_policy, batch);
  co_return co_await recovery.recover_batch();
}

}  // namespace dodeca
