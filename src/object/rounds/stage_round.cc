#include "object/rounds/stage_round.h"

#include "record/version_history.h"

namespace dodeca {
namespace {

// Returns whether an owner has a version of `key`.
Task<Result<bool>> look_up_key(ClusterConnection& connection, const GroupRoute& route,
                               const ObjectKey& key) {
  bool is_key_stored = false;
  const auto send = [&](HolderIndex slot) {
    const GetTagRequest request{route.make_header(slot), key};
    return connection.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                    kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex /*slot*/, const GetTagResponse& response) {
    is_key_stored |= response.highest_tag.has_value();
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  const RoundOptions options{.retry_deadline = connection.get_runtime().get_time() + kRetryTimeout};
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(connection, route, options, send, handle));
  co_return is_key_stored;
}

Task<Status> stage_deletion(ClusterConnection& connection, const GroupRoute& route,
                            RecordTransfer& transfer, PutWriteRequest request,
                            ResponseObserver observe_response) {
  if (!transfer.is_key_stored) {
    const Status status =
        co_await run_record_round(connection, route, transfer, request, observe_response);
    if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
    // A full owner that has refused the object takes this for the deletion of an absent key.
    const Result<bool> is_key_stored = co_await look_up_key(connection, route, request.record.key);
    DODECA_CO_RETURN_IF_ERROR(is_key_stored);
    if (!*is_key_stored) co_return status;
    transfer.is_key_stored = transfer.is_repeated = true;
  }
  request.is_key_stored = true;
  co_return co_await run_record_round(connection, route, transfer, std::move(request),
                                      std::move(observe_response));
}

}  // namespace

Task<Status> run_stage_round(ClusterConnection& connection, const GroupRoute& route,
                             RecordTransfer& transfer, PutWriteRequest request,
                             ResponseObserver observe_response) {
  const auto run_round = request.record.is_staged_deletion ? stage_deletion : run_record_round;
  return run_round(connection, route, transfer, std::move(request), std::move(observe_response));
}

Task<Status> stage_record(ClusterConnection& connection, const GroupRoute& route,
                          WriteRecord record, ResponseObserver observe_response) {
  const Version version = *std::exchange(record.version, {});
  record.is_staged_deletion =
      is_deleted(version) || version.extension->is_link || version.kind == WriteKind::kRebase;
  RecordTransfer transfer(connection, /*may_be_stored=*/true);
  // Owners report the progress and the outcome of a repair only for linked blobs.
  if (!record.blobs.empty() && record.blobs.front().id == record.id) {
    transfer.missing_piece_policy = MissingPiecePolicy::kReject;
  }
  Status status;
  do {
    status =
        co_await run_stage_round(connection, route, transfer, {.record = record}, observe_response);
  } while (has_error_code(status, ErrorCode::kUnavailable) && transfer.take_repair_progress());
  if (has_error_code(status, ErrorCode::kUnavailable) && transfer.has_lost_blob()) {
    co_return make_lost_blob_error();
  }
  co_return status;
}

}  // namespace dodeca
