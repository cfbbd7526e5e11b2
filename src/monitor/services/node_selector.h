#pragma once

#include "map/admission.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

// These return kNotFound for an unknown node, and for a rack that has none.
Result<NodeId> resolve_node_name(const ClusterMap& map, const std::string& name);
Result<NodeSet> resolve_node_selector(const ClusterMap& map, const NodeSelector& selector);

}  // namespace dodeca
