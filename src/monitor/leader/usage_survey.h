#pragma once

#include "protocol/usage_protocol.h"
#include "runtime/task.h"

namespace dodeca {

class RpcClient;

struct UsageSurvey {
  UsageByBucket usage;
  std::uint32_t group_count = 0;  // Of the placement groups that `usage` includes.
};

// Sums the counters of one synced owner of each group, and asks another if that one fails.
Task<UsageSurvey> survey_usage(RpcClient& client, const ClusterMap& map);

BucketList make_bucket_list(const ClusterMap& map, const UsageSurvey& survey);

}  // namespace dodeca
