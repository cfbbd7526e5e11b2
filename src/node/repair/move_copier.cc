#include "node/repair/move_copier.h"

#include "node/repair/block_transfer.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxBlobsPerTransfer = 256;
// A switch waits no longer for a frozen source.
constexpr Duration kListTimeout = 1s;
// A gateway renews the superseded blobs of its downloads on all holders when it sees a switch.
constexpr Duration kRenewalDelay = 1s;
// Per node and kBlobRetention. Copying this much is cheaper than waiting for kRenewalDelay.
constexpr std::uint64_t kMaxUnrenewedBytes = 1 << 20;

std::uint64_t count_piece_bytes(const std::vector<SupersededBlob>& blobs) {
  std::uint64_t byte_count = 0;
  for (const SupersededBlob& entry : blobs) byte_count += get_piece_size(entry.blob.size);
  return byte_count;
}

Status get_first_error(const BlockTransfer& transfer) {
  for (const TransferItem& item : transfer.get_items()) DODECA_RETURN_IF_ERROR(item.status);
  return {};
}

}  // namespace

Task<Status> MoveCopier::copy_unlinked_blobs(ShardId shard) {
  const Result<RepairCause> cause = context_.find_cause(shard);
  const bool is_before_switch = cause == RepairCause::kMoveCopy;
  const GroupRoute route = make_route(*connection_.get_map(), shard.group);
  const Holder& source = route.holders[(is_before_switch ? 0 : kSlotCount) + shard.slot];
  if ((!is_before_switch && cause != RepairCause::kMoveRemainder) || !source.is_up) co_return {};
  const MoveStep step{shard, *cause, route, source.address};
  Status status = co_await copy_unfinished_uploads(step);
  if (status) status = co_await copy_superseded_blobs(step);
  // A throttled retry would find new blobs after each fence. The remainder copies the rest.
  const bool defers_to_remainder = is_before_switch && context_.find_cause(shard) == *cause;
  if (defers_to_remainder || !has_error_code(status, ErrorCode::kStaleEpoch)) co_return {};
  co_return status;
}

Task<Status> MoveCopier::copy_unfinished_uploads(const MoveStep& step) {
  ListUnlinkedBlobsRequest request{step.route.make_header(step.shard.slot),
                                   {get_write_horizon(*connection_.get_map(), step.shard.group)}};
  while (true) {
    const auto blobs =
        co_await connection_.get_rpc_client().call(step.source, request, kListTimeout);
    DODECA_CO_RETURN_IF_ERROR(blobs);
    BlockTransfer transfer(context_, step.shard, TransferKind::kUnfinishedUploads);
    transfer.set_max_batch_bytes(context_.budget.get_max_batch_bytes(RepairCause::kMoveCopy));
    for (const UnlinkedBlob& blob : *blobs) co_await transfer.add_unlinked_blob(blob);
    co_await transfer.finish_items();
    if (!blobs->empty()) DODECA_CO_RETURN_IF_ERROR(check_move_step(step));
    if (blobs->size() < ListUnlinkedBlobsRequest::kPageSize) co_return {};
    request.first = blobs->back();
  }
}

Task<Result<std::vector<SupersededBlob>>> MoveCopier::list_superseded_blobs(MoveStep& step) {
  const auto list_blobs = [&](bool includes_unrenewed) {
    const ListSupersededBlobsRequest request{step.route.make_header(step.shard.slot),
                                             includes_unrenewed};
    return connection_.get_rpc_client().call(step.source, request, kListTimeout);
  };
  auto blobs = co_await list_blobs(/*includes_unrenewed=*/false);
  // Before the switch, an unrenewed blob can still expire or be renewed on the source.
  if (!blobs || step.cause == RepairCause::kMoveCopy) co_return blobs;
  const std::uint64_t renewed_bytes = count_piece_bytes(*blobs);
  blobs = co_await list_blobs(/*includes_unrenewed=*/true);
  if (!blobs || try_charge_unrenewed_budget(std::max(count_piece_bytes(*blobs), renewed_bytes) -
                                            renewed_bytes)) {
    co_return blobs;
  }
  co_await context_.runtime.sleep_for(kRenewalDelay);
  step.route = make_route(*connection_.get_map(), step.shard.group);
  co_return co_await list_blobs(/*includes_unrenewed=*/false);
}

// The reads renew no retention, so the copy of a blob without a download ends at its expiry.
Task<Status> MoveCopier::copy_superseded_blobs(MoveStep step) {
  const auto blobs = co_await list_superseded_blobs(step);
  DODECA_CO_RETURN_IF_ERROR(blobs);
  for (auto entry = blobs->begin(); entry != blobs->end();) {
    BlockTransfer transfer(context_, step.shard, TransferKind::kSupersededBlobs);
    transfer.set_max_batch_bytes(context_.budget.get_max_batch_bytes(RepairCause::kMoveCopy));
    // No collection frees these blobs before the switch, so they must leave space for other copies.
    const StoreUsage usage = context_.store.get_usage();
    const std::uint64_t max_used_bytes = step.cause == RepairCause::kMoveCopy
                                             ? get_shortage_threshold(usage)
                                             : usage.writable_capacity_bytes;
    std::uint64_t used_bytes = usage.used_bytes;
    for (; entry != blobs->end() && transfer.get_items().size() < kMaxBlobsPerTransfer; ++entry) {
      const std::uint64_t piece_size = get_piece_size(entry->blob.size);
      if (used_bytes + piece_size > max_used_bytes) continue;
      used_bytes += piece_size;
      co_await transfer.add_superseded_blob(*entry);
      if (!get_first_error(transfer)) break;
    }
    co_await transfer.finish_items();
    if (Status status = get_first_error(transfer); !status)
      co_return check_move_step(step).and_then([&] { return status; });
  }
  co_return {};
}

bool MoveCopier::try_charge_unrenewed_budget(std::uint64_t byte_count) {
  if (const TimePoint now = context_.runtime.get_time(); now >= unrenewed_refill_time_) {
    unrenewed_refill_time_ = now + kBlobRetention;
    unrenewed_budget_bytes_ = kMaxUnrenewedBytes;
  }
  if (byte_count > unrenewed_budget_bytes_) return false;
  unrenewed_budget_bytes_ -= byte_count;
  return true;
}

Status MoveCopier::check_move_step(const MoveStep& step) const {
  if (context_.find_cause(step.shard) == step.cause && !is_route_stale(connection_, step.route))
    return {};
  return make_error(ErrorCode::kStaleEpoch, "the map of epoch={} is superseded",
                    step.route.map_epoch);
}

}  // namespace dodeca
