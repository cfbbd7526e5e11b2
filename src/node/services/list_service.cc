#include "node/services/list_service.h"

#include "node/services/version_scan.h"

namespace dodeca {

Result<ListResponse> list_local_versions(Store& store, const ClusterMap& map,
                                         const std::vector<GroupId>& synced_groups,
                                         const ListRequest& request) {
  return scan_index(
      map, synced_groups, request, [&](std::string_view first_name, const VersionVisitor& visitor) {
        return store.scan_versions(
            request.bucket, request.kind, first_name,
            [&](GroupId group, const StoredWrite& write) { return visitor(group, write.record); });
      });
}

}  // namespace dodeca
