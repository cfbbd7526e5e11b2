#include "node/services/recovery_service.h"

#include "common/log.h"
#include "rpc/handler_registration.h"
#include "runtime/work_scheduler.h"

namespace dodeca {
namespace {

constexpr Duration kMapArrivalTimeout = 1s;

}  // namespace

RecoveryService::RecoveryService(RpcServer& server, Runtime& runtime, MapHistory& history,
                                 MapArchive& map_archive, ShardTable& table, std::string name,
                                 DiskId disk_id)
    : runtime_(runtime),
      history_(history),
      map_archive_(map_archive),
      table_(table),
      name_(std::move(name)),
      disk_id_(disk_id) {
  register_handlers<SurveyNodeRequest, InstallMapRequest, CheckSealRequest>(
      server, tasks_, [this](auto request) { return handle_request(std::move(request)); });
}

Task<Result<SurveyResponse>> RecoveryService::handle_request(SurveyNodeRequest request) {
  if (const Epoch epoch = request.required_durable_epoch; !map_archive_.is_durable(epoch)) {
    if (co_await history_.wait_for_epoch(epoch, runtime_.get_time() + kMapArrivalTimeout))
      std::ignore = co_await map_archive_.persist_epoch(epoch);
  }
  const MapIdentity map = get_map_identity(*history_.get_map());
  const SurveyResponse response{name_,
                                disk_id_,
                                map.placement_id,
                                map.epoch,
                                history_.get_seal_epoch(),
                                map.segment_id,
                                map_archive_.get_durable_epoch()};
  if (!request.seal_epoch || request.placement_id != response.placement_id) co_return response;
  if (*request.seal_epoch <= std::max(response.epoch, response.seal_epoch)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "another recovery has reached node={}: it has epoch={} and seal_epoch={}",
                         name_, response.epoch, response.seal_epoch);
  }
  log_warning("a monitor recovery has sealed this node: maps below epoch={} are refused",
              *request.seal_epoch);
  history_.set_seal_epoch(*request.seal_epoch);
  DODECA_CO_RETURN_IF_ERROR(co_await map_archive_.persist_epoch(response.epoch));
  co_return response;
}

Task<Result<EmptyResponse>> RecoveryService::handle_request(InstallMapRequest request) {
  DODECA_CO_RETURN_IF_ERROR(history_.apply_update(request.update));
  DODECA_CO_RETURN_IF_ERROR(co_await map_archive_.persist_epoch(history_.get_map()->epoch));
  co_return EmptyResponse{};
}

Task<Result<CheckSealResponse>> RecoveryService::handle_request(CheckSealRequest request) {
  runtime_.get_scheduler().record_shared_request();
  const Result<ShardState*> shard = co_await table_.admit_request(request.header);
  DODECA_CO_RETURN_IF_ERROR(shard);
  // With the recovered map, the fence rejects the gateways of the old monitors.
  co_return CheckSealResponse{.is_synced = (*shard)->is_synced(),
                              .is_sealed = history_.get_seal_epoch() > history_.get_map()->epoch};
}

}  // namespace dodeca
