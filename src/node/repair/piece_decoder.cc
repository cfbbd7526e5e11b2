#include "node/repair/piece_decoder.h"

#include "codec/layout.h"
#include "common/rare_path.h"
#include "node/reconciliation/reply_queue.h"
#include "node/services/piece_source.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// A decoder starts no work after this time, and asks no busy source again.
constexpr Duration kDecodeDuration = 10s;
// Also covers the last call of the decoder to a source, and the transfer of the response.
constexpr Duration kDecodeTimeout = kDecodeDuration + 2 * PieceSource::kRequestTimeout;

Status validate_request(const DecodePiecesRequest& request) {
  const BlockBatch& batch = request.batch;
  if (batch.shard.group != request.header.shard.group || batch.shard.slot >= kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "group={} slot={} is no slot of group={}",
                      to_integer(batch.shard.group), batch.shard.slot,
                      to_integer(request.header.shard.group));
  }
  std::uint64_t row_count = 0;
  for (const BlockRange& range : batch.ranges) {
    if (!is_known_layout(range.blob.layout) || range.blob.size > kMaxBlobSize ||
        range.row_count == 0 || range.row_count > kMaxBlocksPerMessage ||
        std::uint64_t{range.first_row} + range.row_count > get_row_count(range.blob.size)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "first_row={} row_count={} is no range of a blob with size={} layout={}",
                        range.first_row, range.row_count, range.blob.size,
                        to_integer(range.blob.layout));
    }
    row_count += range.row_count;
  }
  if (row_count > 0 && row_count <= kMaxRowsPerFetch) return {};
  return make_error(ErrorCode::kInvalidArgument, "row_count={} must be in [1, {}]", row_count,
                    kMaxRowsPerFetch);
}

// Returns the slot of one of the sources of `batch` outside this node's rack, if there is one.
std::optional<SlotIndex> select_decoder(RepairContext& context, const GroupRoute& route,
                                        const BlockBatch& batch) {
  const MapPointer map = context.connection.get_map();
  // A former owner of the slot has the blocks, which then need no decoding.
  const auto former_owners =
      std::span(route.holders.data(), route.holders.size()).subspan(kSlotCount);
  if (map->header.feature_version < kFeatureVersion4 ||
      std::ranges::any_of(
          former_owners,
          [&](const Holder& holder) { return holder.is_up && holder.slot == batch.shard.slot; })) {
    return std::nullopt;
  }
  std::vector<SlotIndex> slots = list_source_slots(batch);
  std::erase_if(slots, [&](SlotIndex slot) {
    const Holder& owner = route.holders[slot];
    return !route.available_slots.contains(slot) ||
           map->get_node(owner.node).rack == map->get_node(context.table.get_node_id()).rack ||
           context.connection.get_rpc_client().get_unresponsive_duration(owner.address) >
               kMaxSilence;
  });
  if (slots.empty()) return std::nullopt;
  // The batches of one blob use all of its sources as decoders, for their memory and their links.
  return slots[context.runtime.generate_random() %
               std::min<std::size_t>(slots.size(), kDataSlotCount)];
}

Task<Result<GetPiecesResponse>> call_decoder(RepairContext& context, const GroupRoute& route,
                                             SlotIndex slot, const BlockBatch& batch) {
  RpcClient& client = context.connection.get_rpc_client();
  const Address address = route.holders[slot].address;
  ReplyQueue<SlotIndex, Result<GetPiecesResponse>> replies;
  replies.add_call(slot, client.call(address, DecodePiecesRequest{route.make_header(slot), batch},
                                     kDecodeTimeout));
  while (client.get_unresponsive_duration(address) <= kMaxSilence) {
    auto reply = co_await replies.receive_reply(context.runtime,
                                                context.runtime.get_time() + kSilenceCheckInterval);
    if (reply) co_return std::move(reply->second);
  }
  count_rare_path("a repair gives up on a silent decoder");
  co_return make_error(ErrorCode::kUnavailable, "the decoder of slot={} is silent", slot);
}

Task<BatchBlocks> decode_locally(RepairContext& context, const BlockBatch& batch,
                                 bool is_memory_reserved) {
  Semaphore::Permit permit;
  if (!is_memory_reserved) permit = co_await context.budget.acquire_decoding(batch);
  co_return co_await recover_blocks(context.connection, batch);
}

}  // namespace

PieceDecoder::PieceDecoder(RpcServer& server, RepairContext& context) : context_(context) {
  server.register_handler<DecodePiecesRequest>(
      tasks_, [this](DecodePiecesRequest request) { return handle_request(std::move(request)); });
}

Task<Result<GetPiecesResponse>> PieceDecoder::handle_request(DecodePiecesRequest request) {
  const TimePoint deadline = context_.runtime.get_time() + kDecodeDuration;
  const BlockBatch& batch = request.batch;
  DODECA_CO_RETURN_IF_ERROR(validate_request(request));
  DODECA_CO_RETURN_IF_ERROR(
      co_await context_.table.fetch_sender_epoch(request.header.changed_epoch));
  const Semaphore::Permit permit = co_await context_.budget.acquire_decoding(batch);
  co_await context_.runtime.get_scheduler().wait_for_turn(
      batch.work_class, WorkScheduler::compute_cost(batch.ranges.size(), batch.count_bytes()));
  DODECA_CO_RETURN_IF_ERROR(context_.table.check_holder(request.header, /*is_fenced=*/true));
  if (context_.runtime.get_time() >= deadline) {
    co_return make_error(ErrorCode::kOverloaded,
                         "the decoding of byte_count={} has waited too long", batch.count_bytes());
  }
  GetPiecesResponse response;
  for (auto& blocks : co_await recover_blocks(context_.connection, batch, deadline))
    response.blocks.push_back(std::move(blocks).value_or(std::vector<Block>()));
  co_return response;
}

Task<BatchBlocks> decode_batch(RepairContext& context, const BlockBatch& batch) {
  // The permit of a short batch includes the blocks of its sources.
  const bool is_short = !is_long_batch(batch);
  if (batch.work_class == WorkClass::kUrgent || (is_short && !batch.is_rebuild))
    co_return co_await decode_locally(context, batch, is_short);
  const GroupRoute route = make_route(*context.connection.get_map(), batch.shard.group);
  const std::optional<SlotIndex> decoder = select_decoder(context, route, batch);
  if (!decoder) co_return co_await decode_locally(context, batch, is_short);
  BatchBlocks blocks =
      take_verified_blocks(batch, co_await call_decoder(context, route, *decoder, batch));
  std::vector<std::size_t> incomplete_indexes;
  BlockBatch remainder = batch;
  remainder.ranges.clear();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index] && blocks[index]->size() == batch.ranges[index].row_count) continue;
    incomplete_indexes.push_back(index);
    remainder.ranges.push_back(batch.ranges[index]);
  }
  if (incomplete_indexes.size() < blocks.size()) count_rare_path("another rack decodes a range");
  if (incomplete_indexes.empty()) co_return blocks;
  count_rare_path("a repair decodes what its decoder has omitted");
  BatchBlocks remaining_blocks = co_await decode_locally(context, remainder, is_short);
  for (std::size_t position = 0; position < incomplete_indexes.size(); ++position)
    blocks[incomplete_indexes[position]] = std::move(remaining_blocks[position]);
  co_return blocks;
}

}  // namespace dodeca
