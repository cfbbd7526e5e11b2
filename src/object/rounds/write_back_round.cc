#include "object/rounds/write_back_round.h"

#include "object/rounds/commit_round.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/stage_round.h"

namespace dodeca {

Task<Status> write_back_record(ClusterConnection& connection, const GroupRoute& route,
                               PutWriteRequest request, RoundOptions options,
                               bool has_confirmed_pieces, ResponseObserver observe_response) {
  request.is_write_back = true;
  options.waits_for_busy_owners = false;  // Only the flow control could end that wait.
  SlotSet incomplete_slots;
  const auto send = [&](HolderIndex slot) {
    request.header = route.make_header(slot);
    request.should_repair = incomplete_slots.contains(slot);
    return connection.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                    kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    if (observe_response) observe_response(slot, response);
    const bool has_pieces = has_confirmed_pieces || response.has_pieces;
    if (!has_pieces) incomplete_slots.insert(slot);
    return response.is_synced && has_pieces ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  co_return co_await run_owner_round(connection, route, std::move(options), send, handle);
}

Task<Status> save_read_record(ClusterConnection& connection, const GroupRoute& route,
                              WriteRecord record) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await write_back_record(connection, route, {.record = record, .is_repeated = true},
                                 make_write_round_options(connection, route, WriteLane::kSmall),
                                 /*has_confirmed_pieces=*/false));
  // Also for the only version of its key, so that a withdrawal can follow.
  send_saved_notice(connection, route, std::move(record));
  co_return Status{};
}

Task<Status> complete_record(ClusterConnection& connection, const GroupRoute& route,
                             WriteRecord record, std::optional<WriteRecord> upload_tombstone) {
  DODECA_CO_RETURN_IF_ERROR(co_await stage_record(connection, route, record));
  RecordTransfer transfer(connection, /*may_be_stored=*/true);
  co_return co_await commit_and_notify(connection, route, transfer, std::move(record),
                                       std::move(upload_tombstone));
}

}  // namespace dodeca
