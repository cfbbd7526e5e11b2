#include "node/services/read_service.h"

#include "codec/layout.h"
#include "node/repair/block_recovery.h"
#include "node/services/stalled_write_lookup.h"
#include "runtime/disk.h"

namespace dodeca {
namespace {

// Leaves time for the disk's read and for the transfer of the request and the response.
constexpr Duration kMaxReadDelay = kReadRequestTimeout - 1s;

struct FirstRows : BlockRange {
  // The range is small and lies in other slots, so a read from this disk would probably be wasted.
  bool is_optional = false;
};

bool is_small_range_of_other_slots(const BlobReference& blob, ByteInterval interval, int slot) {
  // Only whole rows have blocks of kMaxBlockSize.
  if (interval.end - interval.begin > 2 * kMaxBlockSize ||
      interval.end > blob.size / kRowSize * kRowSize) {
    return false;
  }
  const Layout& layout = get_layout(blob.layout);
  const ReadPlan plan = layout.plan_read(blob.size, interval, kMaxBlocksPerMessage);
  for (RowIndex row = plan.first_row; row < plan.first_row + plan.row_count; ++row) {
    if (layout.plan_row_read(blob.size, plan, row).direct_slots.contains(slot)) return false;
  }
  return true;
}

// Returns the rows that hold the start of `range`, within one blob of `record`.
std::optional<FirstRows> find_first_rows(const WriteRecord& record, const ReadRequest& request) {
  ByteInterval interval = resolve_range(request.range, record.get_object_size());
  if (interval.begin == interval.end || request.max_row_count == 0 || record.has_tails())
    return std::nullopt;
  for (const BlobReference& blob : record.blobs) {
    if (interval.begin < blob.size) {
      if (!is_known_layout(blob.layout)) break;  // The reader refuses the record.
      const ReadPlan plan = get_layout(blob.layout)
                                .plan_read(blob.size, interval,
                                           std::min(request.max_row_count, kMaxBlocksPerMessage));
      // Its owner would delay the quorum by the read of its disk.
      if (plan.slot) break;
      return FirstRows{{blob, plan.first_row, plan.row_count},
                       is_small_range_of_other_slots(blob, interval, request.header.shard.slot)};
    }
    interval = {interval.begin - blob.size, interval.end - blob.size};
  }
  return std::nullopt;
}

}  // namespace

ReadService::ReadService(const ServiceContext& node) : node_(node) {
  node_.register_client_handlers<GetTagRequest, ReadRequest, GetBlocksRequest>(
      tasks_, [this](const auto& request) { return handle_request(request); });
}

TimePoint ReadService::compute_deadline() const {
  return node_.connection.get_runtime().get_time() + kMaxReadDelay;
}

Task<Result<GetTagResponse>> ReadService::handle_request(const GetTagRequest& request) {
  const auto find_tag = [this, &request](ShardState& shard) -> Result<GetTagResponse> {
    Result<KeyState> state = node_.store.find_key_state(shard.id, request.key);
    DODECA_RETURN_IF_ERROR(state);
    GetTagResponse response{shard.is_synced(), std::move(state->highest_tag),
                            state->has_staged_writes || node_.table.may_lack_stages(shard)};
    if (request.history_query) {
      const auto stored =
          look_up_stored_state(node_, shard, request.key, request.history_query->queue_entry);
      DODECA_RETURN_IF_ERROR(stored);
      response.history = node_.key_histories.answer_query(
          request, *stored, node_.connection.get_runtime().get_time());
    }
    if (request.min_staged_ticket) {
      auto tickets =
          node_.store.list_staged_tickets(shard.id, request.key, *request.min_staged_ticket);
      DODECA_RETURN_IF_ERROR(tickets);
      response.staged_tickets = std::move(*tickets);
    }
    return response;
  };
  return node_.run_fenced_lookup(request.header, find_tag, compute_deadline());
}

Task<Result<ReadResponse>> ReadService::handle_request(const ReadRequest& request) {
  const TimePoint deadline = compute_deadline();
  const auto find_record = [&](ShardState& shard) -> Result<ReadResponse> {
    auto write = node_.store.find_highest_version(shard.id, request.key);
    DODECA_RETURN_IF_ERROR(write);
    const Result<bool> is_disputed =
        is_highest_record_disputed(node_, shard, request.key, *write ? &(*write)->record : nullptr);
    DODECA_RETURN_IF_ERROR(is_disputed);
    ReadResponse response{.is_synced = shard.is_synced(), .is_disputed = *is_disputed};
    if (*write) {
      response.record = std::move((*write)->record);
      response.has_pieces = (*write)->has_pieces;
    }
    return response;
  };
  Result<ReadResponse> response =
      co_await node_.run_fenced_lookup(request.header, find_record, deadline);
  if (!response || !response->record) co_return response;
  const std::optional<FirstRows> rows = find_first_rows(*response->record, request);
  if (rows && request.accepts_stored_runs && get_piece_size(rows->blob.size) >= kMinMappedSize) {
    response->stored_runs = node_.store.map_cached_blocks(request.header.shard, rows->blob.id,
                                                          rows->first_row, rows->row_count);
  }
  if (rows && !rows->is_optional && response->stored_runs.empty()) {
    auto blocks = co_await node_.store.read_blocks(request.header.shard, rows->blob.id,
                                                   rows->first_row, rows->row_count, deadline);
    if (has_error_code(blocks, ErrorCode::kOverloaded)) co_return Failure(blocks.error());
    if (blocks) response->blocks = std::move(*blocks);
    if (response->blocks.size() < rows->row_count) response->has_pieces = false;
  }
  response->omits_blob_list = response->record->blobs.size() > request.max_blob_count;
  if (response->omits_blob_list) response->record->blobs.clear();
  co_return response;
}

Task<Result<GetBlocksResponse>> ReadService::handle_request(const GetBlocksRequest& request) {
  const TimePoint deadline = compute_deadline();
  if (request.row_count > kMaxBlocksPerMessage) {
    co_return make_error(ErrorCode::kInvalidArgument, "row_count={} exceeds {}", request.row_count,
                         kMaxBlocksPerMessage);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await node_.table.fetch_sender_epoch(request.header.changed_epoch));
  DODECA_CO_RETURN_IF_ERROR(node_.table.check_holder(request.header, /*is_fenced=*/false));
  if (request.accepts_stored_runs) {
    std::vector<StoredRun> runs = node_.store.map_cached_blocks(
        request.header.shard, request.blob, request.first_row, request.row_count);
    if (!runs.empty()) co_return GetBlocksResponse{.stored_runs = std::move(runs)};
  }
  if (request.prefetch_row_count > 0) {
    co_await node_.store.prefetch_blocks(
        request.header.shard,
        {request.blob, request.first_row, std::min(request.prefetch_row_count, kMaxStripeRowCount)},
        deadline);
  }
  auto blocks = co_await node_.store.read_blocks(request.header.shard, request.blob,
                                                 request.first_row, request.row_count, deadline);
  DODECA_CO_RETURN_IF_ERROR(blocks);
  co_return GetBlocksResponse{std::move(*blocks)};
}

}  // namespace dodeca
