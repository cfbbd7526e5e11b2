#pragma once

// How an operator names machines: by --host, or by the lines of --hosts-file.

#include "config/parameters.h"
#include "map/machines.h"

namespace dodeca {

// Returns --host, --hosts-file and --process-only.
std::vector<Parameter> make_machine_parameters();

bool selects_hosts(const Arguments& arguments);
// Resolves each word as the name of a node or a monitor, or else as an IP address or a host name.
// Returns kNotFound for a machine without a node or a monitor.
Result<HostSet> resolve_hosts(const ClusterMap& map, const Arguments& arguments);

}  // namespace dodeca
