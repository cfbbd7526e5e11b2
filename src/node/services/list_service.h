#pragma once

#include "map/cluster_map.h"
#include "protocol/list_protocol.h"
#include "store/store.h"

namespace dodeca {

// Scans a bounded part of the index for `request`. `synced_groups` are the groups in which this
// node is a synced owner under `map`, in ascending order. Requires: map.epoch >= request.epoch.
Result<ListResponse> list_local_versions(Store& store, const ClusterMap& map,
                                         const std::vector<GroupId>& synced_groups,
                                         const ListRequest& request);

}  // namespace dodeca
