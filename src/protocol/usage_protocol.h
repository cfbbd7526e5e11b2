#pragma once

// The usage of buckets and users, from kFeatureVersion4.

#include "protocol/method_id.h"
#include "record/bucket_usage.h"

namespace dodeca {

// For a node. See Store::sum_bucket_usage.
struct CountBucketUsageRequest {
  static constexpr MethodId kMethod = MethodId::kCountBucketUsage;
  using Response = BucketUsages;

  std::vector<GroupId> groups;
};

struct UsageReport {
  std::map<std::string, BucketUsage> buckets;
  std::map<std::string, BucketUsage> users;  // Each has the sum of the buckets that it owns.
};

// For the leader, which asks the nodes at most once per kUsageInterval. Returns kUnavailable if no
// owner of some group answers.
struct GetBucketUsageRequest {
  static constexpr MethodId kMethod = MethodId::kGetBucketUsage;
  using Response = UsageReport;

  std::optional<std::string> bucket;  // Selects that bucket and its owner.
};

inline constexpr Duration kUsageInterval = 1s;

}  // namespace dodeca
