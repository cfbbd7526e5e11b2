#include "node/services/piece_source.h"

#include "rpc/handler_registration.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

// Below the timeout of a fetch, so that no budget is spent on a request that was given up.
constexpr Duration kMaxRebuildDelay = 3s;
// The part of kRequestTimeout that is left for the transfer of the request and the response.
constexpr Duration kTransferAllowance = 1s;

std::uint64_t count_rows(const GetPiecesRequest& request) {
  std::uint64_t row_count = 0;
  for (const BlobRows& rows : request.ranges) row_count += std::max<RowIndex>(rows.row_count, 1);
  return row_count;
}

Status validate_request(const GetPiecesRequest& request) {
  const std::uint64_t row_count = count_rows(request);
  if (row_count <= kMaxRowsPerFetch) return {};
  return make_error(ErrorCode::kInvalidArgument, "row_count={} exceeds {}", row_count,
                    kMaxRowsPerFetch);
}

bool has_all_rows(const std::vector<BlobRows>& ranges,
                  const std::vector<std::vector<Block>>& blocks) {
  return std::ranges::equal(ranges, blocks, {}, &BlobRows::row_count, &std::vector<Block>::size);
}

// A read is much cheaper than the decoding and the write at the requester.
std::uint64_t estimate_cost(const GetPiecesRequest& request) { return request.ranges.size() / 4; }

}  // namespace

PieceSource::PieceSource(RpcServer& server, Runtime& runtime, Store& store, ShardTable& table)
    : runtime_(runtime), store_(store), table_(table) {
  register_handlers<GetPiecesRequest, ListUnlinkedBlobsRequest, ListSupersededBlobsRequest>(
      server, tasks_, [this](auto request) { return handle_request(std::move(request)); });
}

Task<Result<std::vector<UnlinkedBlob>>> PieceSource::handle_request(
    ListUnlinkedBlobsRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  DODECA_CO_RETURN_IF_ERROR(table_.check_holder(request.header, /*is_fenced=*/true));
  co_return co_await store_.run_lookups([&] {
    return store_.list_unlinked_blobs(request.header.shard, request.first,
                                      ListUnlinkedBlobsRequest::kPageSize);
  });
}

Task<Result<std::vector<SupersededBlob>>> PieceSource::handle_request(
    ListSupersededBlobsRequest request) {
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  DODECA_CO_RETURN_IF_ERROR(table_.check_holder(request.header, /*is_fenced=*/true));
  co_return co_await store_.list_superseded_blobs(request.header.shard, request.includes_unrenewed);
}

Task<Result<GetPiecesResponse>> PieceSource::handle_request(GetPiecesRequest request) {
  const TimePoint deadline = runtime_.get_time() + kRequestTimeout - kTransferAllowance;
  DODECA_CO_RETURN_IF_ERROR(validate_request(request));
  DODECA_CO_RETURN_IF_ERROR(co_await table_.fetch_sender_epoch(request.header.changed_epoch));
  if (request.rebuild_bytes > 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await wait_for_rebuild_budget(request.rebuild_bytes));
  }
  co_await runtime_.get_scheduler().wait_for_turn(request.work_class, estimate_cost(request));
  DODECA_CO_RETURN_IF_ERROR(table_.check_holder(request.header, /*is_fenced=*/false));
  const Status initial_fence = table_.check_holder(request.header, /*is_fenced=*/true);
  auto blocks = co_await store_.read_block_ranges(request.header.shard, request.ranges,
                                                  request.work_class, deadline);
  DODECA_CO_RETURN_IF_ERROR(blocks);
  // A block is the same under every map. Only its absence is evidence that needs the fence.
  if (!has_all_rows(request.ranges, *blocks)) {
    DODECA_CO_RETURN_IF_ERROR(initial_fence);
    DODECA_CO_RETURN_IF_ERROR(table_.check_holder(request.header, /*is_fenced=*/true));
  }
  co_return GetPiecesResponse{std::move(*blocks)};
}

Task<Status> PieceSource::wait_for_rebuild_budget(std::uint64_t byte_count) {
  const std::optional<Duration> delay = rebuild_limiter_.reserve_bytes(
      std::min<std::uint64_t>(byte_count, kMaxRowsPerFetch * kMaxBlockSize), kMaxRebuildDelay);
  if (!delay) {
    co_return make_error(ErrorCode::kOverloaded, "rebuild_bytes={} exceed the source's budget",
                         byte_count);
  }
  if (*delay > 0s) co_await runtime_.sleep_for(*delay);
  co_return {};
}

}  // namespace dodeca
