#pragma once

#include "protocol/admin_protocol.h"
#include "report/report.h"

namespace dodeca {

// Lists the nodes of `racks`, or all nodes if that is empty: by name, or the fullest first.
Report make_node_list_report(ClusterStatus status, const std::vector<std::string>& racks,
                             bool sorts_by_usage);

// Returns "1.2TiB of 15TiB (8%)", in live bytes.
std::string format_node_usage(const NodeStatus& node);

}  // namespace dodeca
