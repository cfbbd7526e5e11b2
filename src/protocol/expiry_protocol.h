#pragma once

#include "protocol/node_protocol.h"

namespace dodeca {

struct StagedExpiriesResponse {
  bool is_synced = false;
  std::vector<WriteRecord> stages;
};

// Lists the staged deletions of lifecycle rules in one shard; see record/staged_expiry.h.
struct ListStagedExpiriesRequest {
  static constexpr MethodId kMethod = MethodId::kListStagedExpiries;
  using Response = StagedExpiriesResponse;

  ShardHeader header;
  BucketId bucket{};
};

}  // namespace dodeca
