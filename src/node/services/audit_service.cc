#include "node/services/audit_service.h"

#include "map/availability.h"
#include "map/key_description.h"
#include "node/reconciliation/piece_verification.h"
#include "node/repair/lost_objects.h"

namespace dodeca {
namespace {

constexpr Duration kAuditArrivalTimeout = 3s;

}  // namespace

AuditService::AuditService(const ServiceContext& node, RecordPuller& puller,
                           PieceRepairer& repairer)
    : node_(node), puller_(puller), repairer_(repairer) {
  const auto handler = [this](auto request) { return handle_request(std::move(request)); };
  node_.register_client_handlers<LocateRequest>(tasks_, handler);
  node_.server.register_handler<AuditRequest>(tasks_, handler);
}

Task<Result<LocateResponse>> AuditService::handle_request(LocateRequest request) {
  const auto find_record = [&](ShardState& shard) -> Result<LocateResponse> {
    auto write = node_.store.find_highest_version(shard.id, request.key);
    DODECA_RETURN_IF_ERROR(write);
    if (!*write) return LocateResponse{shard.is_synced()};
    return LocateResponse{shard.is_synced(), std::move((*write)->record)};
  };
  Result<LocateResponse> response = co_await node_.run_fenced_lookup(request.header, find_record);
  if (!response || !response->record) co_return response;
  const Result<bool> is_intact =
      co_await verify_pieces(node_.store, request.header.shard, *response->record);
  DODECA_CO_RETURN_IF_ERROR(is_intact);
  response->has_verified_pieces = *is_intact;
  co_return response;
}

Task<Result<AuditResponse>> AuditService::handle_request(AuditRequest request) {
  const ShardId id = request.header.shard;
  const Result<ShardState*> shard = co_await node_.table.admit_request(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  if (!(*shard)->is_synced()) {
    co_return make_error(ErrorCode::kUnavailable, "group={} slot={} is syncing",
                         to_integer(id.group), id.slot);
  }
  const Epoch ownership_epoch = (*shard)->ownership_epoch;
  // The command of release 0.4 expects a version in each record.
  std::optional<std::uint64_t> watch_id;
  if (request.lists_objects &&
      node_.connection.get_map()->header.feature_version >= kFeatureVersion5) {
    watch_id = node_.audit_watches.begin_page(id.group, request.cursor,
                                              node_.connection.get_runtime().get_time());
  }
  Result<bool> has_all_sources = true;
  if (!request.cursor) has_all_sources = co_await pull_for_audit(request);
  DODECA_CO_RETURN_IF_ERROR(has_all_sources);
  Result<AuditResponse> response = co_await verify_shard_page(
      node_.connection.get_runtime(), node_.store, id, request.cursor.value_or(WriteId{}),
      kAuditArrivalTimeout, request.lists_objects);
  if (response) {
    if (watch_id) node_.audit_watches.finish_page(*watch_id, *response);
    response->has_missing_sources = !*has_all_sources;
    for (ObjectKey& key : response->damaged_keys)
      key = resolve_reported_key(*node_.connection.get_map(), key);
    response->lost_keys =
        co_await select_lost_keys(node_.table, node_.store, repairer_, id, response->damaged_keys);
  }
  // A page can take minutes, and only the loss of the shard or of its records voids it.
  const ShardState* state = node_.table.find_state(id.group);
  if (state == nullptr || state->id != id || state->ownership_epoch != ownership_epoch ||
      !state->is_synced())
    DODECA_CO_RETURN_IF_ERROR(node_.table.check_fence(request.header));
  co_return response;
}

Task<Result<bool>> AuditService::pull_for_audit(const AuditRequest& request) {
  const ShardId id = request.header.shard;
  SlotSet slots = request.allows_missing_sources
                      ? get_up_slots(*node_.connection.get_map(), id.group)
                      : SlotSet::make_full();
  slots.erase(id.slot);
  const Status status = co_await puller_.pull_from_all(id, slots, {.ignores_refused_stages = true});
  if (!request.allows_missing_sources || has_error_code(status, ErrorCode::kStaleEpoch)) {
    DODECA_CO_RETURN_IF_ERROR(status);
  }
  co_return status&& slots.size() == kSlotCount - 1;
}

}  // namespace dodeca
