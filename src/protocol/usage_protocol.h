#pragma once

// The usage and the quotas of buckets, from kFeatureVersion2.

#include "common/bucket_usage.h"
#include "map/cluster_map.h"
#include "protocol/cluster_event.h"
#include "protocol/method_id.h"

namespace dodeca {

// Served by a node from memory.
struct GetUsageRequest {
  static constexpr MethodId kMethod = MethodId::kGetUsage;
  struct Response {
    UsageByBucket usage;  // The sum over the other groups.
    // The node is not a synced owner of these, or has not finished the migration of its index.
    std::vector<GroupId> omitted_groups;
  };

  std::vector<GroupId> groups;
};

struct BucketStatus {
  std::string name;
  BucketUsage usage;
  BucketQuota quota;
  bool is_full = false;
};

struct BucketList {
  std::vector<BucketStatus> buckets;  // By name.
  // No owner has reported these placement groups, so the usage is only a lower bound.
  std::uint32_t missing_group_count = 0;
};

// For the leader, which asks the nodes first. Returns kNotFound for an unknown name.
struct ListBucketsRequest {
  static constexpr MethodId kMethod = MethodId::kListBuckets;
  using Response = BucketList;

  std::string name;  // Empty for all buckets.
};

// For the leader. Returns the bucket after the change.
struct SetBucketQuotaRequest {
  static constexpr MethodId kMethod = MethodId::kSetBucketQuota;
  using Response = BucketList;

  std::string name;
  // An empty value keeps that limit, and BucketQuota::kUnlimited removes it.
  std::optional<std::uint64_t> max_bytes;
  std::optional<std::uint64_t> max_object_count;
  ChangeOrigin origin;
};

}  // namespace dodeca
