#pragma once

#include <algorithm>

#include "map/admission.h"

namespace dodeca {

struct OwnerCountRange {
  int minimum = kSlotCount;
  int maximum = 0;
};

// Returns the range, over all groups, of the number of owners that are in `nodes`.
inline OwnerCountRange count_owners_per_group(const ClusterMap& map, const NodeSet& nodes) {
  std::vector<bool> is_included(map.nodes.size());
  for (const NodeId node : nodes) is_included[to_integer(node)] = true;
  OwnerCountRange range;
  for (const PlacementGroup& group : map.groups) {
    int count = 0;
    for (const SlotAssignment& slot : group.slots) count += is_included[to_integer(slot.owner)];
    range = {std::min(range.minimum, count), std::max(range.maximum, count)};
  }
  return range;
}

}  // namespace dodeca
