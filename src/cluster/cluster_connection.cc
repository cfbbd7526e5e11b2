#include "cluster/cluster_connection.h"

#include "cluster/write_flow_control.h"
#include "rpc/handshake.h"

namespace dodeca {

ClusterConnection::ClusterConnection(Runtime& runtime, ConnectionOptions options)
    : runtime_(runtime),
      needs_node_confirmation_(options.needs_node_confirmation),
      secret_fingerprint_(compute_secret_fingerprint(options.credentials)),
      rpc_client_(runtime, std::move(options.credentials), options.source_host, options.relay),
      map_history_(runtime),
      subscription_(runtime, rpc_client_, map_history_, std::move(options.monitor_addresses),
                    std::move(options.read_added_monitors), options.accepts_retired_versions),
      majority_probe_(runtime, rpc_client_, map_history_, subscription_, clock_),
      leader_client_(runtime, rpc_client_, map_history_, subscription_),
      write_flow_control_(std::make_shared<WriteFlowControl>(runtime, rpc_client_)) {
  if (options.defers_subscription) return;
  subscription_.enable_node_fallback();
  start_subscription();
}

Task<Status> ClusterConnection::fetch_epoch(Epoch epoch, TimePoint deadline,
                                            std::optional<Address> peer) {
  subscription_.request_epoch(epoch, deadline, peer);
  if (co_await map_history_.wait_for_epoch(epoch, deadline)) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "could not fetch epoch={}; known_epoch={}", epoch,
                       get_map()->epoch);
}

Task<Status> ClusterConnection::refresh_map(TimePoint deadline) {
  if (!next_refresh_) next_refresh_ = std::make_shared<RefreshRound>();
  const std::shared_ptr<RefreshRound> round = next_refresh_;
  round->deadline = std::max(round->deadline, deadline);
  if (refresh_scope_.empty()) refresh_scope_.spawn(run_refresh_rounds());
  while (!round->status && runtime_.get_time() < deadline) {
    co_await round->finished.wait_until(runtime_, deadline);
  }
  if (round->status && *round->status) co_return subscription_.check_version({});
  DODECA_CO_RETURN_IF_ERROR(subscription_.get_version_status());
  if (round->status) co_return *round->status;
  DODECA_CO_RETURN_IF_ERROR(leader_client_.check_history_conflict());
  co_return make_error(ErrorCode::kNoMajority, "no monitor leader confirmed known_epoch={}",
                       get_map()->epoch);
}

Task<Status> ClusterConnection::fetch_recent_map(TimePoint deadline) {
  const std::optional<TimePoint> confirmed_time = majority_probe_.get_confirmed_time();
  if (!confirmed_time || runtime_.get_time() - *confirmed_time >= kMaxRecentMapAge) {
    DODECA_CO_RETURN_IF_ERROR(co_await probe_majority(deadline));
  }
  if (get_map()->epoch >= majority_probe_.get_highest_epoch()) co_return Status{};
  co_return co_await fetch_epoch(majority_probe_.get_highest_epoch(), deadline);
}

Task<> ClusterConnection::run_refresh_rounds() {
  while (const std::shared_ptr<RefreshRound> round = std::exchange(next_refresh_, nullptr)) {
    const Result<EpochResponse> latest =
        co_await call_leader(GetEpochRequest{needs_node_confirmation_}, round->deadline);
    if (latest) {
      round->status =
          co_await fetch_epoch(latest->epoch, round->deadline, leader_client_.get_leader());
    } else {
      round->status = Failure(latest.error());
    }
    round->finished.notify_all();
  }
}

Task<Status> ClusterConnection::probe_majority(TimePoint deadline,
                                               std::optional<KeyHash> announcement) {
  return majority_probe_.wait_for_majority(deadline, announcement);
}

}  // namespace dodeca
