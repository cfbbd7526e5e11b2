#pragma once

#include "node/block_recovery.h"
#include "node/rate_limiter.h"
#include "node/shard_table.h"

namespace dodeca {

// Returns whether the background copy of `shard` may run: the rebalance is not paused, and the
// source is up and has no lease. A move waits for its source; it never turns into a rebuild.
bool is_copy_runnable(const ClusterMap& map, ShardId shard);

// Fetches the missing pieces of stored writes, within the bandwidth budgets, and counts the bytes.
class PieceRepairer {
 public:
  PieceRepairer(ClusterConnection& connection, Store& store, ShardTable& table);

  // Succeeds when each write of the shard that was incomplete at the call has its pieces or is in
  // shard.skipped_writes. A skip whose proof is older than `min_proof_time` is checked again.
  Task<Status> repair_shard(ShardState& shard, TimePoint min_proof_time);
  // Repairs a write that a client waits for, ignoring the budgets. Returns whether it is complete.
  Task<Result<bool>> repair_write_now(ShardId shard, WriteRecord record);

  void set_budgets(const HeartbeatResponse& response);
  const TrafficCounters& get_traffic() const { return traffic_; }

 private:
  enum class Cause { kCatchUp, kRebuild, kMoveCopy, kMoveRemainder };

  Result<Cause> find_cause(ShardId shard);
  Task<> repair_listed_write(ShardState& shard, WriteRecord record, Semaphore::Permit permit,
                             Status& status);
  Task<Result<bool>> repair_write(ShardId shard, const WriteRecord& record, bool is_urgent);
  Task<Result<bool>> repair_range(BlockRange range, bool is_urgent);
  Task<> wait_for_budget(Cause cause, std::uint64_t byte_count);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RateLimiter move_limiter_;
  RateLimiter rebuild_limiter_;
  // Each cause has its own limit, so that a throttled one cannot block the others.
  std::array<Semaphore, 4> concurrent_writes_;
  Semaphore buffered_bytes_;
  TrafficCounters traffic_;
};

}  // namespace dodeca
