#pragma once

#include "cluster/cluster_connection.h"
#include "protocol/list_protocol.h"

namespace dodeca {

struct ListRoundResult {
  // The versions of all responses by ascending name, and by descending tag within a name.
  std::vector<ListedVersion> versions;
  // Each group has 8 synced owners that scanned up to this name, exclusive. Empty for the end.
  std::optional<std::string> end_name;
};

// Returns 7 for a group of which 5 owners are declared lost, and otherwise 8. Seven owners share
// one with every read quorum, so they miss no version that a client has seen. For a reopening group
// with fewer remaining owners, returns their number, which can be 0.
int get_list_quorum(const ClusterMap& map, GroupId group);

// Sends `request` to every owner, under the latest map, and returns as soon as each group has 8
// synced responses. `version_count` is how many versions a node that owns a slot of every group
// should return; each node is asked for its share. After an error, a retry may succeed.
// With `only_group`, it asks only the owners of that one.
// Requires: the placement is active.
Task<Result<ListRoundResult>> run_list_round(ClusterConnection& connection, ListRequest request,
                                             double version_count, TimePoint deadline,
                                             std::optional<GroupId> only_group = {});

}  // namespace dodeca
