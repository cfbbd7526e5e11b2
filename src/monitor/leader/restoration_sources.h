#pragma once

#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Returns those of `nodes` that have a granted lease and may hold pieces that restore lost objects,
// and the number of their groups. A node can return under its lease, and no barrier follows then.
std::map<NodeId, std::uint32_t> find_restoration_sources(const LeaderContext& context,
                                                         const FailureDetector& detector,
                                                         const NodeSet& nodes);

}  // namespace dodeca
