#pragma once

#include "protocol/node_protocol.h"

namespace dodeca {

struct CheckAnchorResponse {
  bool is_synced = false;
  bool is_in_use = true;  // A record links the anchor, or its block is stored or retained.
};

// Asks an owner of a head's group. It renews no retention.
struct CheckAnchorRequest {
  static constexpr MethodId kMethod = MethodId::kCheckAnchor;
  using Response = CheckAnchorResponse;

  ShardHeader header;
  BlobId anchor;
};

}  // namespace dodeca
