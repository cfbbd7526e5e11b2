#pragma once

#include "map/cluster_map.h"
#include "protocol/list_protocol.h"

namespace dodeca {

// Returns false to end the scan.
using VersionVisitor = std::function<bool(GroupId, const WriteRecord&)>;
// Visits the highest version of each key of the bucket by ascending name, from `first_name` on.
using IndexScanner = std::function<Status(std::string_view first_name, const VersionVisitor&)>;

// Computes a node's response to `request`. It is the counterpart of the merge in listing.cc, which
// depends on exactly what it omits. `synced_groups` is ascending.
Result<ListResponse> scan_index(const ClusterMap& map, const std::vector<GroupId>& synced_groups,
                                const ListRequest& request, const IndexScanner& scanner);

}  // namespace dodeca
