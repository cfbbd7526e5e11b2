#include "node/block_recovery.h"

#include "node/reply_queue.h"
#include "node/request_validation.h"

namespace dodeca {
namespace {

constexpr Duration kFetchTimeout = 5s;
// Longer than a client's hedge delay: nobody waits for most repairs, and a hedge adds load.
constexpr Duration kHedgeDelay = 200ms;

Future<Result<GetBlocksResponse>> request_blocks(ClusterConnection& connection,
                                                 const GroupView& view, const BlockRange& range,
                                                 SlotIndex slot, Address address) {
  const GetBlocksRequest request{view.make_header(slot), range.blob.id,      range.first_row,
                                 range.row_count,        /*is_fenced=*/true, range.rebuild_bytes};
  return connection.get_rpc_client().call(address, request, kFetchTimeout);
}

Status validate_response(const BlockRange& range, SlotIndex slot,
                         const Result<GetBlocksResponse>& response) {
  DODECA_RETURN_IF_ERROR(response);
  for (const Block& block : response->blocks) {
    if (block.row - range.first_row >= range.row_count || !has_expected_size(range.blob, block)) {
      return make_error(ErrorCode::kCorruption, "unexpected block with row={} size={}", block.row,
                        block.data.size());
    }
  }
  return validate_blocks(range.blob.id, slot, response->blocks);
}

// Asks holders in order of preference, and no more of them than could be needed.
class BlockRecovery {
 public:
  BlockRecovery(ClusterConnection& connection, const BlockRange& range)
      : connection_(connection),
        range_(range),
        view_(make_group_view(*connection.get_map(), range.shard.group)),
        rows_(range.row_count) {
    // The rotation spreads the reads over all sources.
    const std::uint64_t rotation = range.blob.id.random + range.first_row;
    for (int offset = 0; offset < kSlotCount; ++offset) {
      const SlotIndex slot = (rotation % kSlotCount + offset) % kSlotCount;
      if (slot != range.shard.slot) {
        add_holder(slot, view_.owners[slot], view_.available_slots.contains(slot));
      }
      if (view_.previous_holders[slot]) add_holder(slot, *view_.previous_holders[slot], false);
    }
  }

  Task<Result<std::vector<Block>>> recover_range() {
    Runtime& runtime = connection_.get_runtime();
    if (holders_.front().rank == Rank::kSameSlot) {
      ask_next_holder();
    } else {
      ask_needed_holders();
    }
    while (!std::ranges::all_of(rows_, [&](const RowBlocks& row) { return is_decided(row); })) {
      if (!replies_.has_pending_calls() && asked_count_ == holders_.size()) {
        co_return make_error(ErrorCode::kUnavailable, "too few holders of group={} answered",
                             to_integer(view_.group));
      }
      const TimePoint hedge_time =
          asked_count_ < holders_.size() ? runtime.get_time() + kHedgeDelay : kNoDeadline;
      auto reply = co_await replies_.receive_reply(runtime, hedge_time);
      if (!reply) {
        while (asked_count_ < holders_.size()) ask_next_holder();
        continue;
      }
      auto& [holder, response] = *reply;
      if (has_error_code(response, ErrorCode::kStaleEpoch)) co_return Failure(response.error());
      if (!store_response(holder, response)) {
        --useful_count_;
        ask_needed_holders();
      }
    }
    co_return decode_rows();
  }

 private:
  enum class Rank { kSameSlot, kAvailable, kResponsive, kUnresponsive };
  struct Holder {
    SlotIndex slot = 0;
    Address address;
    Rank rank = Rank::kAvailable;
    bool is_counted_as_down = false;
  };

  void add_holder(SlotIndex slot, const PeerView& peer, bool is_available) {
    Rank rank = is_available ? Rank::kAvailable : Rank::kResponsive;
    if (slot == range_.shard.slot) rank = Rank::kSameSlot;
    if (!peer.is_up ||
        connection_.get_rpc_client().get_unresponsive_duration(peer.address) > kHedgeDelay) {
      rank = Rank::kUnresponsive;
    }
    // The source of a move is deleted after a skip, so it is awaited until it is lost.
    const bool is_counted_as_down = !peer.is_up && (slot != range_.shard.slot || peer.is_lost);
    holders_.insert(std::ranges::upper_bound(holders_, rank, {}, &Holder::rank),
                    {slot, peer.address, rank, is_counted_as_down});
    ++unanswered_counts_[slot];
    down_counts_[slot] += is_counted_as_down;
  }

  void ask_next_holder() {
    const Holder& holder = holders_[asked_count_++];
    ++useful_count_;
    replies_.add_call(holder,
                      request_blocks(connection_, view_, range_, holder.slot, holder.address));
  }

  void ask_needed_holders() {
    while (useful_count_ < kDataSlotCount && asked_count_ < holders_.size()) ask_next_holder();
  }

  // Returns whether the response added a block to every row.
  bool store_response(const Holder& holder, Result<GetBlocksResponse>& response) {
    const SlotIndex slot = holder.slot;
    if (!validate_response(range_, slot, response)) return false;
    --unanswered_counts_[slot];
    down_counts_[slot] -= holder.is_counted_as_down;
    RowIndex added_count = 0;
    for (Block& block : response->blocks) {
      std::optional<Block>& entry = rows_[block.row - range_.first_row][slot];
      added_count += !entry;
      entry = std::move(block);
    }
    return added_count == range_.row_count;
  }

  bool is_recoverable(const RowBlocks& row) const {
    return row[range_.shard.slot] ||
           std::ranges::count_if(row, &std::optional<Block>::has_value) >= kDataSlotCount;
  }

  bool is_decided(const RowBlocks& row) const {
    if (is_recoverable(row)) return true;
    int lacking_count = 0;
    int down_count = 0;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (row[slot]) continue;
      lacking_count += unanswered_counts_[slot] == 0;
      down_count += unanswered_counts_[slot] > 0 && unanswered_counts_[slot] == down_counts_[slot];
    }
    // A write that 3 slots lack was never staged on 10, unless a disk was lost besides the holders
    // that are down. Waiting for those would let a crashed writer block a rebuild forever.
    const bool is_abandoned = range_.is_staged && lacking_count > kSlotCount - kWriteQuorum;
    return lacking_count + (is_abandoned ? down_count : 0) > kParitySlotCount;
  }

  Result<std::vector<Block>> decode_rows() {
    SlotSet own_slot;
    own_slot.insert(range_.shard.slot);
    std::vector<Block> blocks;
    for (RowBlocks& row : rows_) {
      if (!is_recoverable(row)) continue;
      DODECA_RETURN_IF_ERROR(reconstruct_blocks(range_.blob.id, row, own_slot));
      blocks.push_back(std::move(*row[range_.shard.slot]));
    }
    return blocks;
  }

  ClusterConnection& connection_;
  BlockRange range_;
  GroupView view_;
  std::vector<Holder> holders_;
  std::size_t asked_count_ = 0;
  int useful_count_ = 0;  // Calls that are pending or that returned every row.
  std::array<int, kSlotCount> unanswered_counts_{};
  std::array<int, kSlotCount> down_counts_{};  // Among the unanswered holders.
  std::vector<RowBlocks> rows_;
  ReplyQueue<Holder, Result<GetBlocksResponse>> replies_;
};

}  // namespace

Task<Result<std::vector<Block>>> copy_blocks_from_owner(ClusterConnection& connection,
                                                        BlockRange range) {
  const SlotIndex slot = range.shard.slot;
  const GroupView view = make_group_view(*connection.get_map(), range.shard.group);
  Result<GetBlocksResponse> response =
      co_await request_blocks(connection, view, range, slot, view.owners[slot].address);
  DODECA_CO_RETURN_IF_ERROR(validate_response(range, slot, response));
  co_return std::move(response->blocks);
}

Task<Result<std::vector<Block>>> recover_blocks(ClusterConnection& connection, BlockRange range) {
  BlockRecovery recovery(connection, range);
  co_return co_await recovery.recover_range();
}

}  // namespace dodeca
