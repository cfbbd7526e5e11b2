#pragma once

#include "map/cluster_map.h"
#include "protocol/list_protocol.h"
#include "store/store.h"

namespace dodeca {

// Returns false to end the scan. See ListedVersion for `is_disputed`.
using VersionVisitor = std::function<bool(GroupId, VersionSummary&&, bool is_disputed)>;
// Visits the highest version of each key of the bucket by ascending name, from `first_name` on.
using IndexScanner = std::function<Status(std::string_view first_name, const VersionVisitor&)>;

// Computes a node's response to `request`, or a first part of it, in bounded time. It is the
// counterpart of the merge in listing.cc, which depends on exactly what it omits. `synced_groups`
// is ascending.
Result<ListResponse> scan_index(const ClusterMap& map, const std::vector<GroupId>& synced_groups,
                                const ListRequest& request, const IndexScanner& scanner);

// Returns the request for the part that continues `response`, unless `response` is complete.
std::optional<ListRequest> find_remaining_request(ListRequest request,
                                                  const ListResponse& response);
// Returns false, and leaves `response` as it is, if `part` is not valid for the same groups.
bool append_response_part(ListResponse& response, ListResponse part);

}  // namespace dodeca
