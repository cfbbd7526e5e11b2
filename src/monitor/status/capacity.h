#pragma once

#include "protocol/admin_protocol.h"

namespace dodeca {

// A node that is in.
struct NodeCapacity {
  std::string name;
  std::uint32_t slot_count = 0;
  std::uint64_t used_bytes = 0;
  NodeSpace space;
};

// Sets the raw and the usable bytes of `status`. Keys spread evenly over the groups, so every slot
// grows at the same rate, and the usable capacity ends when the first node or file system is full.
void fill_capacity(const std::vector<NodeCapacity>& nodes, std::size_t group_count,
                   ClusterStatus& status);

}  // namespace dodeca
