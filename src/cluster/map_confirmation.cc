#include "cluster/map_confirmation.h"

#include "map/id_ranges.h"
#include "map/map_delta.h"
#include "map/owner_count.h"
#include "protocol/recovery_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kAttemptTimeout = 1s;

// Returns the maps of the nodes that answer and have the placement of `map`.
Task<std::map<NodeId, MapIdentity>> survey_node_maps(RpcClient& client, const ClusterMap& map) {
  std::map<NodeId, Future<Result<SurveyResponse>>> calls;
  for (const NodeId id : get_node_ids(map)) {
    calls[id] = client.call(map.get_node(id).address, SurveyNodeRequest{}, kAttemptTimeout);
  }
  std::map<NodeId, MapIdentity> maps;
  for (const auto& [id, call] : calls) {
    const Result<SurveyResponse> response = co_await call;
    if (!response || response->placement_id != map.header.placement_id) continue;
    maps[id] = {response->placement_id, response->epoch, response->segment_id};
  }
  co_return maps;
}

Task<Result<MapSnapshot>> fetch_leader_map(RpcClient& client, Address monitor) {
  constexpr Duration kFetchTimeout = 30s;
  const Result<EpochResponse> epoch =
      co_await client.call(monitor, GetEpochRequest{}, kAttemptTimeout);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  const Result<MapUpdate> update = co_await client.call(monitor, GetMapRequest{}, kFetchTimeout);
  DODECA_CO_RETURN_IF_ERROR(update);
  Result<ClusterMap> map = deserialize<ClusterMap>(update->snapshot);
  DODECA_CO_RETURN_IF_ERROR(map);
  DODECA_CO_RETURN_IF_ERROR(validate_map(*map));
  co_return MapSnapshot{std::move(*map), update->configurations};
}

}  // namespace

Task<std::optional<MapSnapshot>> find_majority_history(ClusterConnection& connection) {
  if (!connection.has_history_conflict()) co_return std::nullopt;
  RpcClient& client = connection.get_rpc_client();
  const MapPointer own_map = connection.get_map();
  for (const MonitorInfo& monitor : own_map->header.monitors) {
    Result<MapSnapshot> snapshot = co_await fetch_leader_map(client, monitor.address);
    if (!snapshot) continue;
    const std::map<NodeId, MapIdentity> node_maps =
        co_await survey_node_maps(client, snapshot->map);
    // The nodes may have received later maps meanwhile.
    snapshot = co_await fetch_leader_map(client, monitor.address);
    if (!snapshot) continue;
    const ClusterMap& map = snapshot->map;
    if (map.header.placement_id != own_map->header.placement_id ||
        map.epoch < connection.get_map_history().get_seal_epoch() ||
        check_ancestor(map, get_map_identity(*connection.get_map()))) {
      continue;
    }
    NodeSet followers;
    for (const auto& [id, node_map] : node_maps) {
      if (contains_node(map, id) && check_ancestor(map, node_map)) followers.insert(id);
    }
    if (count_owners_per_group(map, followers).minimum >= kReadQuorum)
      co_return std::move(*snapshot);
  }
  co_return std::nullopt;
}

MapConfirmation::MapConfirmation(ClusterConnection& connection) : connection_(connection) {
  tasks_.spawn(confirm_map());
}

Task<Status> MapConfirmation::wait_until_confirmed(TimePoint deadline) {
  Runtime& runtime = connection_.get_runtime();
  while (!is_confirmed() && runtime.get_time() < deadline) {
    co_await confirmed_.wait_until(runtime, deadline);
  }
  if (is_confirmed()) co_return {};
  co_return make_error(ErrorCode::kUnavailable,
                       "neither a monitor leader nor the nodes have confirmed the map of epoch={}",
                       connection_.get_map()->epoch);
}

Task<> MapConfirmation::confirm_map() {
  Runtime& runtime = connection_.get_runtime();
  while (!is_placement_confirmed_) {
    if (confirmed_epoch_ > 0U) {
      co_await connection_.get_map_history().wait_for_epoch(*confirmed_epoch_ + 1, kNoDeadline);
    }
    const TimePoint deadline = runtime.get_time() + kAttemptTimeout;
    const MapIdentity initial_map = get_map_identity(*connection_.get_map());
    bool is_current = (co_await connection_.refresh_map(deadline)).has_value();
    if (!is_current) is_current = co_await fetch_map_from_nodes();
    if (is_current) {
      is_placement_confirmed_ = initial_map.placement_id != kNoPlacement;
      confirmed_epoch_ = initial_map.epoch;
      confirmed_.notify_all();
      continue;
    }
    std::optional<MapSnapshot> snapshot = co_await find_majority_history(connection_);
    if (snapshot) connection_.replace_history(std::move(snapshot->map), snapshot->configurations);
    co_await runtime.sleep_until(deadline);
  }
}

// A revocation is acknowledged only when it is durable on the nodes.
Task<bool> MapConfirmation::fetch_map_from_nodes() {
  const MapPointer map = connection_.get_map();
  const auto node_maps = co_await survey_node_maps(connection_.get_rpc_client(), *map);
  NodeSet witnesses;
  std::pair<Epoch, Address> newest;
  for (const auto& [id, node_map] : node_maps) {
    if (node_map.epoch <= map->epoch && !check_ancestor(*map, node_map)) continue;
    witnesses.insert(id);
    newest = std::max(newest, {node_map.epoch, map->get_node(id).address});
  }
  const TimePoint deadline = connection_.get_runtime().get_time() + kAttemptTimeout;
  const Status status = co_await connection_.fetch_epoch(newest.first, deadline, newest.second);
  co_return status&& count_owners_per_group(*map, witnesses).maximum >= kReadQuorum;
}

}  // namespace dodeca
