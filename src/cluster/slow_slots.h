#pragma once

#include "cluster/group_route.h"

namespace dodeca {

// Returns the slots whose owners the LateReplyTracker finds slow. Returns none if there are more
// than `max_count`, because a stall of this process or an overload is then the likelier cause.
inline SlotSet get_slow_slots(ClusterConnection& connection, const GroupRoute& route,
                              int max_count) {
  SlotSet slots;
  const TimePoint now = connection.get_runtime().get_time();
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Holder& owner = route.holders[slot];
    if (owner.is_up && connection.get_late_reply_tracker().is_slow(owner.node, now))
      slots.insert(slot);
  }
  return slots.size() <= max_count ? slots : SlotSet();
}

}  // namespace dodeca
