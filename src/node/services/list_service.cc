#include "node/services/list_service.h"

#include "node/services/latest_versions.h"

namespace dodeca {
namespace {

// No step starts after this time, so that a slow disk gives a short page instead of a timeout.
constexpr Duration kMaxScanDuration = 500ms;

Result<ListResponse> scan_store(Store& store, const ClusterMap& map, const ShardTable& table,
                                const RecentRemovals& removals, const ListRequest& request) {
  std::vector<GroupId> synced_groups;
  for (const auto& [group, shard] : table.get_states()) {
    if (shard->role == ShardRole::kOwner && shard->is_synced()) synced_groups.push_back(group);
  }
  return scan_index(
      map, synced_groups, request, [&](std::string_view first_name, const VersionVisitor& visitor) {
        if (request.kind == KeyKind::kObject && !request.lists_null_versions &&
            map.header.versioned_buckets.contains(request.bucket)) {
          return scan_latest_versions(store, removals, request.bucket, first_name, visitor);
        }
        return store.scan_version_summaries(request.bucket, request.kind, first_name, visitor);
      });
}

}  // namespace

Task<Result<ListResponse>> list_local_versions(ClusterConnection& connection, Store& store,
                                               const ShardTable& table, RecentRemovals& removals,
                                               ListRequest request) {
  Runtime& runtime = connection.get_runtime();
  removals.expire_removals(runtime.get_time());
  const TimePoint end_time = runtime.get_time() + kMaxScanDuration;
  std::optional<ListRequest> part_request = request;
  const auto step = [&] {
    return scan_store(store, *connection.get_map(), table, removals, *part_request);
  };
  Result<ListResponse> response = co_await store.run_lookups(step);
  while (response && runtime.get_time() < end_time) {
    part_request = find_remaining_request(request, *response);
    if (!part_request) break;
    co_await runtime.yield_to_event_loop();
    Result<ListResponse> part = co_await store.run_lookups(step);
    DODECA_CO_RETURN_IF_ERROR(part);
    if (!append_response_part(*response, std::move(*part))) break;
  }
  co_return response;
}

}  // namespace dodeca
