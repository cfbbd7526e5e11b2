#include "node/repair/piece_decoder.h"

#include "codec/layout.h"
#include "common/rare_path.h"
#include "node/repair/batch_remainder.h"
#include "node/repair/decoder_calls.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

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

// The reservation of a short batch includes the blocks of its sources.
Task<BatchBlocks> decode_locally(RepairContext& context, const BlockBatch& batch,
                                 const RepairWindow::Reservation& reservation, bool is_short) {
  if (is_short) co_return co_await recover_blocks(context.connection, batch, reservation);
  const RepairWindow::Reservation source_reservation =
      co_await context.budget.acquire_decoding(batch);
  co_return co_await recover_blocks(context.connection, batch, source_reservation);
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
  const RepairWindow::Reservation reservation = co_await context_.budget.acquire_decoding(batch);
  co_await context_.runtime.get_scheduler().wait_for_turn(
      batch.work_class, WorkScheduler::compute_cost(batch.ranges.size(), batch.count_bytes()));
  // Only the absence of a block needs the fence, and the response is no evidence of that.
  DODECA_CO_RETURN_IF_ERROR(context_.table.check_holder(request.header, /*is_fenced=*/false));
  if (context_.runtime.get_time() >= deadline) {
    co_return make_error(ErrorCode::kOverloaded,
                         "the decoding of byte_count={} has waited too long", batch.count_bytes());
  }
  BatchBlocks batch_blocks =
      co_await recover_blocks(context_.connection, batch, reservation, deadline);
  // An omission would make the requester decode the batch itself.
  if (has_error_code(batch_blocks.front(), ErrorCode::kStaleEpoch))
    co_return Failure(batch_blocks.front().error());
  GetPiecesResponse response;
  for (auto& blocks : batch_blocks)
    response.blocks.push_back(std::move(blocks).value_or(std::vector<Block>()));
  co_return response;
}

Task<BatchBlocks> decode_batch(RepairContext& context, const BlockBatch& batch,
                               RepairWindow::Reservation& reservation) {
  const bool is_short = !is_long_batch(batch);
  std::optional<Result<GetPiecesResponse>> response;
  if (batch.work_class != WorkClass::kUrgent && (!is_short || batch.is_rebuild))
    response = co_await call_decoders(context, batch, reservation);
  if (!response) co_return co_await decode_locally(context, batch, reservation, is_short);
  // After these errors, decoding here would put 8 times the bytes on links or disks that are busy.
  const bool is_congested = has_error_code(*response, ErrorCode::kTimeout) ||
                            has_error_code(*response, ErrorCode::kOverloaded);
  BatchBlocks blocks = take_verified_blocks(batch, std::move(*response));
  if (is_congested) co_return blocks;
  const BatchRemainder remainder(batch, blocks);
  if (remainder.get_batch().ranges.size() < blocks.size())
    count_rare_path("another rack decodes a range");
  if (remainder.is_empty()) co_return blocks;
  count_rare_path("a repair decodes what its decoder has omitted");
  remainder.fill_blocks(
      co_await decode_locally(context, remainder.get_batch(), reservation, is_short), blocks);
  co_return blocks;
}

}  // namespace dodeca
