#pragma once

// A group is closed while it has too few synced owners for the sync of another one. Once the
// operator has accepted the loss of the others, it is reopening: it continues with the records of
// the owners that are not declared lost, however few.

#include "map/admission.h"

namespace dodeca {

// Returns the slots whose owners are not declared lost.
SlotSet get_remaining_slots(const ClusterMap& map, GroupId group);

struct ReopeningPlan {
  std::vector<GroupId> groups;  // Closed, and not reopening.
  int min_synced_count = kSlotCount;
  // Owners that are down and not declared lost, and their numbers of `groups`.
  std::map<NodeId, std::uint32_t> group_count_by_blocking_node;
};

ReopeningPlan plan_reopening(const ClusterMap& map);

// Ends the reopening of the groups that have a read quorum again.
void finish_reopening(ClusterMap& map);
// Ends that of the groups of `node`, whose disk is lost beyond what the operator has accepted.
void cancel_reopening(ClusterMap& map, NodeId node);

}  // namespace dodeca
