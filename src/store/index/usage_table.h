#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/bucket_usage.h"
#include "store/index/index_access.h"

namespace dodeca::store {

// The usage of each bucket in each shard. It stays in memory.
class UsageTable {
 public:
  explicit UsageTable(IndexReader& reader);

  // Both ignore a staged write and a tombstone.
  void add_record(GroupId group, const WriteRecord& record);
  void remove_record(GroupId group, const WriteRecord& record);
  void add_group_usage(GroupId group, UsageByBucket& totals) const;

  void collect_updates(IndexBatch& batch);
  void mark_clean();

 private:
  struct Entry {
    BucketUsage usage;
    bool is_dirty = false;
  };

  BucketUsage& modify_usage(GroupId group, BucketId bucket);

  boost::unordered_flat_map<GroupId, boost::unordered_flat_map<BucketId, Entry>> entries_;
  std::vector<std::pair<GroupId, BucketId>> dirty_keys_;
};

}  // namespace dodeca::store
