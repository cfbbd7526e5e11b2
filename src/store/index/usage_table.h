#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "record/bucket_usage.h"
#include "store/index/index_access.h"

namespace dodeca::store {

// The usage of each bucket in each shard. It stays in memory.
class UsageTable {
 public:
  // `header` says which writes the table covers, and must outlive it.
  UsageTable(IndexReader& reader, const IndexHeader& header);

  // Call when `record` enters or leaves the index. A staged one has no effect.
  void add_record(ShardId shard, const WriteRecord& record) { update_row(shard, record, 1); }
  void remove_record(ShardId shard, const WriteRecord& record) { update_row(shard, record, -1); }
  void sum_group(GroupId group, BucketUsages& sums) const;

  void collect_updates(IndexBatch& batch);
  void mark_clean();

 private:
  struct Row {
    BucketUsage usage;
    bool is_dirty = false;
  };

  void update_row(ShardId shard, const WriteRecord& record, int sign);

  const IndexHeader& header_;
  boost::unordered_flat_map<GroupId, boost::unordered_flat_map<BucketId, Row>> rows_;
  std::vector<std::pair<GroupId, BucketId>> dirty_keys_;
};

}  // namespace dodeca::store
