#include "cluster/map_confirmation.h"

#include "map/id_ranges.h"
#include "map/owner_count.h"
#include "protocol/recovery_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kAttemptTimeout = 1s;

}  // namespace

MapConfirmation::MapConfirmation(ClusterConnection& connection) : connection_(connection) {
  tasks_.spawn(confirm_map());
}

Task<Status> MapConfirmation::wait_until_confirmed(TimePoint deadline) {
  if (!is_confirmed_) co_await confirmed_.wait_until(connection_.get_runtime(), deadline);
  if (is_confirmed_) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "neither a monitor leader nor the nodes have confirmed the map of epoch={}",
                       connection_.get_map()->epoch);
}

Task<> MapConfirmation::confirm_map() {
  Runtime& runtime = connection_.get_runtime();
  while (true) {
    const TimePoint deadline = runtime.get_time() + kAttemptTimeout;
    if (co_await connection_.refresh_map(deadline)) break;
    if (co_await fetch_map_from_nodes()) break;
    co_await runtime.sleep_until(deadline);
  }
  is_confirmed_ = true;
  confirmed_.notify_all();
}

// A revocation is acknowledged only when it is durable on the nodes.
Task<bool> MapConfirmation::fetch_map_from_nodes() {
  const MapPointer map = connection_.get_map();
  std::map<NodeId, Future<Result<SurveyResponse>>> calls;
  for (const NodeId id : get_node_ids(*map)) {
    calls[id] = connection_.get_rpc_client().call(map->get_node(id).address, SurveyNodeRequest{},
                                                  kAttemptTimeout);
  }
  NodeSet witnesses;
  std::pair<Epoch, Address> newest;
  for (const auto& [id, call] : calls) {
    const Result<SurveyResponse> response = co_await call;
    if (!response || response->placement_id != map->header.placement_id) continue;
    const MapIdentity node_map{response->placement_id, response->epoch, response->segment_id};
    if (response->epoch <= map->epoch && !check_ancestor(*map, node_map)) continue;
    witnesses.insert(id);
    newest = std::max(newest, {response->epoch, map->get_node(id).address});
  }
  const TimePoint deadline = connection_.get_runtime().get_time() + kAttemptTimeout;
  const Status status = co_await connection_.fetch_epoch(newest.first, deadline, newest.second);
  co_return status&& count_owners_per_group(*map, witnesses).maximum >= kReadQuorum;
}

}  // namespace dodeca
