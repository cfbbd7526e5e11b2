#pragma once

#include "node/background/rate_limiter.h"
#include "node/shard_table.h"

namespace dodeca {

// Re-encodes the large objects with short runs, one at a time, in the groups of which this node
// owns slot 0. It follows each shard in the order of the write ids, which is that of their dates.
class Reencoder {
 public:
  Reencoder(ClusterConnection& connection, Store& store, ShardTable& table);

  void stop_reencoding() { task_.cancel_all(); }

 private:
  struct Cursor {
    WriteId next_id;
    int failure_count = 0;  // Of the write `next_id`.
  };

  Task<> run_passes();
  Task<> advance_cursor(ShardId shard, Cursor& cursor);
  Task<> follow_rate_setting();
  Task<> pace_bytes(std::uint64_t byte_count);
  // Returns whether the write needs no further attempt.
  Task<bool> process_write(ShardId shard, WriteId id);
  bool is_cluster_ready(GroupId group) const;
  Status check_space(const WriteRecord& record) const;

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RateLimiter limiter_{connection_.get_runtime()};
  std::map<GroupId, Cursor> cursors_;
  TaskScope task_;
};

}  // namespace dodeca
