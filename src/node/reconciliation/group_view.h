#pragma once

#include "map/cluster_map.h"
#include "protocol/node_protocol.h"

namespace dodeca {

struct PeerView {
  Address address;
  bool is_up = false;
  bool is_lost = false;  // It is out, or a rebuild has replaced it in this slot.
};

// What one map says about the holders of a group. A copy, so it may be kept across suspensions.
struct GroupView {
  ShardHeader make_header(SlotIndex slot) const { return {{group, slot}, changed_epoch}; }

  GroupId group{};
  Epoch changed_epoch = 0;
  std::array<PeerView, kSlotCount> owners;
  std::array<std::optional<PeerView>, kSlotCount> previous_holders;
  SlotSet up_slots;
  SlotSet available_slots;
};

GroupView make_group_view(const ClusterMap& map, GroupId group);

}  // namespace dodeca
