#pragma once

#include "bucket/section_cache.h"
#include "node/lifecycle/expiry_pass.h"
#include "node/shard_table.h"

namespace dodeca {

// Applies the lifecycle rules in the groups for which this node is responsible: after each
// midnight, after a change of the rules or of these groups, and again after a failure. The
// passes of different buckets run concurrently.
class LifecycleRunner {
 public:
  LifecycleRunner(ClusterConnection& connection, Store& store, ShardTable& table);

  void stop_passes() { task_.cancel_all(); }

 private:
  // What a pass over one bucket has covered.
  struct Coverage {
    Epoch revision = 0;  // Of the bucket's configuration.
    std::int64_t day = 0;
    std::set<GroupId> groups;
    TimePoint expiry_time = kNoDeadline;  // Set if the pass has failed.
  };

  Task<> run_passes();
  // Returns null if the bucket has no rules.
  SectionCache::Pointer<LifecycleSection> find_rules(const std::string& bucket_name);
  Task<> run_due_pass(std::string bucket_name, Duration day_length);
  std::map<GroupId, ShardId> list_own_shards() const;

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  SectionCache sections_;
  std::map<BucketId, Coverage> coverages_;
  std::set<BucketId> running_buckets_;
  ExpiryThrottle throttle_;
  TaskScope task_;
};

}  // namespace dodeca
