#include "node/services/list_service.h"

#include "node/services/multipart_service.h"
#include "node/services/stalled_write_lookup.h"
#include "node/services/version_scan.h"

namespace dodeca {
namespace {

// No step starts after this time, so that a slow disk gives a short page instead of a timeout.
constexpr Duration kMaxScanDuration = 500ms;
// Half of the timeout of a gateway's request, so that no scan runs for an expired one.
constexpr Duration kMaxQueueDuration = 5s;

Result<ListResponse> scan_store(Store& store, const ClusterMap& map, ShardTable& table,
                                const ListRequest& request) {
  std::vector<GroupId> synced_groups;
  for (const auto& [group, shard] : table.get_states()) {
    if (shard->role == ShardRole::kOwner && shard->is_synced()) synced_groups.push_back(group);
  }
  Status status;
  const auto check_dispute = [&](GroupId group, const VersionSummary& version) {
    const ShardState* shard = table.find_state(group);
    if (request.kind == KeyKind::kUpload || shard == nullptr ||
        (!version.has_staged_writes && !table.may_lack_stages(*shard))) {
      return false;
    }
    const Result<bool> is_disputed = is_below_rebase(
        store, shard->id, parse_index_name(request.bucket, request.kind, version.index_name),
        version.tag);
    if (!is_disputed) status = Failure(is_disputed.error());
    return is_disputed == true;
  };
  const auto scan = [&](std::string_view first_name, const VersionVisitor& visitor) {
    const auto visit_version = [&](GroupId group, VersionSummary&& version) {
      const bool is_disputed = !version.is_saved && check_dispute(group, version);
      return visitor(group, std::move(version), is_disputed);
    };
    // Like a saved tombstone, such a key is not listed, but counts toward the limit of the step.
    const auto skip_key = [&](GroupId group, std::string name) {
      VersionSummary version{.index_name = std::move(name),
                             .is_saved = true,
                             .is_tombstone = true,
                             .has_staged_writes = true};
      const bool is_disputed = check_dispute(group, version);
      return visitor(group, std::move(version), is_disputed);
    };
    return store
        .scan_version_summaries(request.bucket, request.kind, first_name, visit_version, skip_key)
        .and_then([&] { return status; });
  };
  return scan_index(map, synced_groups, request, scan);
}

}  // namespace

ListService::ListService(const ServiceContext& node) : node_(node) {
  node_.register_client_handlers<ListRequest, ListPartsRequest, ListStagedExpiriesRequest,
                                 GetWallTimeRequest>(
      tasks_, [this](const auto& request) { return handle_request(request); });
}

Task<Result<GetWallTimeRequest::Response>> ListService::handle_request(
    const GetWallTimeRequest& /*request*/) {
  co_return GetWallTimeRequest::Response{node_.connection.get_runtime().get_wall_time()};
}

Task<Result<ListPartsResponse>> ListService::handle_request(const ListPartsRequest& request) {
  const auto list_parts = [this, &request](ShardState& shard) -> Result<ListPartsResponse> {
    auto parts = list_local_parts(node_.store, request);
    DODECA_RETURN_IF_ERROR(parts);
    return ListPartsResponse{shard.is_synced(), std::move(*parts)};
  };
  return node_.run_fenced_lookup(request.header, list_parts);
}

Task<Result<StagedExpiriesResponse>> ListService::handle_request(
    const ListStagedExpiriesRequest& request) {
  const auto list_stages = [this, &request](ShardState& shard) -> Result<StagedExpiriesResponse> {
    auto stages = node_.store.list_staged_expiries(shard.id, request.bucket);
    DODECA_RETURN_IF_ERROR(stages);
    return StagedExpiriesResponse{shard.is_synced(), std::move(*stages)};
  };
  return node_.run_fenced_lookup(request.header, list_stages);
}

Task<Result<ListResponse>> ListService::handle_request(const ListRequest& request) {
  DODECA_CO_RETURN_IF_ERROR(co_await node_.table.fetch_sender_epoch(request.epoch));
  Runtime& runtime = node_.connection.get_runtime();
  const TimePoint arrival_time = runtime.get_time();
  const TimePoint end_time = arrival_time + kMaxScanDuration;
  const Semaphore::Permit permit = co_await running_scans_.acquire();
  if (runtime.get_time() - arrival_time > kMaxQueueDuration) {
    co_return make_error(ErrorCode::kOverloaded,
                         "the listing has waited over {}s for one of {} scans",
                         kMaxQueueDuration / 1s, kMaxRunningScanCount);
  }
  // Otherwise any number of scans with one step each could run in one iteration.
  co_await runtime.yield_to_event_loop();
  std::optional<ListRequest> part_request = request;
  const auto step = [&] {
    return scan_store(node_.store, *node_.connection.get_map(), node_.table, *part_request);
  };
  Result<ListResponse> response = co_await node_.store.run_lookups(step);
  while (response && runtime.get_time() < end_time) {
    part_request = find_remaining_request(request, *response);
    if (!part_request) break;
    co_await runtime.yield_to_event_loop();
    Result<ListResponse> part = co_await node_.store.run_lookups(step);
    DODECA_CO_RETURN_IF_ERROR(part);
    if (!append_response_part(*response, std::move(*part))) break;
  }
  co_return response;
}

}  // namespace dodeca
