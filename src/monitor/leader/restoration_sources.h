#pragma once

#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Returns those of `nodes` that have a granted lease and may hold pieces that restore lost objects,
// and the number of their groups. A node can return under its lease, and no barrier follows then.
std::map<NodeId, std::uint32_t> find_restoration_sources(const LeaderContext& context,
                                                         const FailureDetector& detector,
                                                         const NodeSet& nodes);

// The nodes that the restoration of lost objects would need.
struct LostObjectHolders {
  NodeSet requested_nodes;  // They may hold the remaining pieces.
  NodeSet absent_nodes;     // Their return may add the missing ones.
};

// Both sets are empty unless one of `nodes` shares a group that has lost objects with an absent
// holder.
LostObjectHolders find_lost_object_holders(const ClusterMap& map, const FailureDetector& detector,
                                           const NodeSet& nodes);

}  // namespace dodeca
