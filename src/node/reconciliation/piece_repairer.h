#pragma once

#include <deque>

#include "node/background/rate_limiter.h"
#include "node/reconciliation/block_recovery.h"
#include "node/shard_table.h"

namespace dodeca {

// Returns whether the background copy of `shard` may run: the rebalance is not paused, and
// is_move_runnable holds. A move never turns into a rebuild.
bool is_copy_runnable(const ClusterMap& map, ShardId shard);

// Fetches the missing pieces of stored writes, within the bandwidth budgets, and counts the bytes.
class PieceRepairer {
 public:
  PieceRepairer(ClusterConnection& connection, Store& store, ShardTable& table);

  // Succeeds when each write of the shard that was incomplete at the call has its pieces or is in
  // shard.skipped_writes, and so has each later write that links its blobs. A skip whose proof is
  // older than `min_proof_times` is checked again.
  Task<Status> repair_shard(ShardState& shard, MinProofTimes min_proof_times);
  // If the shard is being moved here, copies from its source the blocks of unfinished uploads, and
  // those of superseded versions that a download may need. They must not block the move, so it
  // fails only if the map has interrupted the copy.
  Task<Status> copy_unlinked_blobs(ShardId shard);
  // Repairs a write that a client waits for, ignoring the budgets. Returns whether it is complete.
  Task<Result<bool>> repair_write_now(ShardId shard, WriteRecord record);

  void set_budgets(const HeartbeatResponse& response);
  const TrafficCounters& get_traffic() const { return traffic_; }
  // Returns when a move from `source` last stored a block here, or TimePoint::min().
  TimePoint get_last_copy_time(NodeId source) const;

 private:
  enum class Cause { kCatchUp, kRebuild, kMoveCopy, kMoveRemainder };

  // The progress of the repair of one write.
  struct WriteRepair {
    WriteSummary write;
    TimePoint start_time;
    Status status;
    bool is_complete = true;
    bool is_abandoned = false;  // Its further rows are not worth fetching.
    Epoch begin_epoch = 0;
  };
  struct PendingBatch {
    BlockBatch blocks;
    std::vector<WriteRepair*> writes;  // By range.
    std::uint64_t byte_count = 0;
    RowIndex row_count = 0;
  };
  // The repairs of several writes of one shard, whose ranges share batches.
  struct RepairRun {
    ShardId shard;
    bool is_urgent = false;
    bool has_stored_records = true;
    bool has_superseded_blobs = false;
    bool is_out_of_space = false;  // Further fetches would be wasted.
    std::uint64_t max_batch_bytes = 0;
    std::deque<WriteRepair> writes;
    PendingBatch batch;
    TaskScope fetches;
  };

  // One traversal of the incomplete writes of a shard.
  struct Scan {
    MinProofTimes min_proof_times;
    bool is_repetition = false;  // It repairs only the unskipped writes that link other blobs.
    // It has met such a write, or one that was removed after its listing, or it may have missed
    // one.
    bool has_found_link = false;
  };

  // One phase of a move, under one map.
  struct MoveStep {
    ShardId shard;
    Cause cause = Cause::kMoveCopy;
    GroupRoute route;
    Address source;
  };

  Task<Status> copy_unfinished_uploads(const MoveStep& step);
  Task<Status> copy_superseded_blobs(MoveStep step);
  bool try_charge_unrenewed_budget(std::uint64_t byte_count);
  // Returns kStaleEpoch if the map has changed the group or ended the phase.
  Status check_move_step(const MoveStep& step);
  Result<Cause> find_cause(ShardId shard);
  bool is_awaited_by_barrier(ShardId shard, Cause cause) const;
  RateLimiter* find_limiter(Cause cause);
  // Returns whether the disk is or was nearly full. The pieces of refused writes would then take
  // the space that deletions free.
  bool detect_space_shortage();
  Task<Status> repair_pages(ShardState& shard, Scan& scan);
  Task<Status> repair_page(ShardState& shard, const std::vector<WriteId>& ids, Scan& scan);
  Task<> add_write(RepairRun& run, const WriteRecord& record, RowIndex first_row = 0);
  Task<> finish_run(RepairRun& run);
  Task<> start_batch(RepairRun& run);
  Task<> fetch_batch(RepairRun& run, PendingBatch batch, Cause cause, Semaphore::Permit permit);
  Task<BatchBlocks> copy_batch(const BlockBatch& batch);
  Task<> store_range(RepairRun& run, BlockRange range, Result<std::vector<Block>> blocks,
                     Cause cause, WriteRepair& repair);
  Task<Status> update_lost_version(ShardState& shard, const WriteRecord& record);
  static void record_outcome(ShardState& shard, const WriteRepair& repair);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RateLimiter move_limiter_;
  RateLimiter rebuild_limiter_;
  // Each cause has its own limit, so that a throttled one cannot block the others.
  std::array<Semaphore, 4> concurrent_pages_;
  Semaphore concurrent_barrier_pages_{128};
  Semaphore buffered_bytes_;
  Semaphore buffered_copy_bytes_;  // A copy can wait long for its source, and must delay no repair.
  TrafficCounters traffic_;
  std::map<NodeId, TimePoint> copy_times_by_source_;
  std::uint64_t unrenewed_budget_bytes_ = 0;
  TimePoint unrenewed_refill_time_ = TimePoint::min();
  bool has_lacked_space_ = false;
};

}  // namespace dodeca
