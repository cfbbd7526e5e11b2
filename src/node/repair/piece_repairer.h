#pragma once

#include "node/repair/move_copier.h"
#include "node/repair/piece_decoder.h"

namespace dodeca {

// Fetches the missing pieces of stored writes, within the bandwidth budgets, and counts the bytes.
class PieceRepairer {
 public:
  PieceRepairer(RpcServer& server, ClusterConnection& connection, Store& store, ShardTable& table)
      : context_{connection, store, table}, decoder_(server, context_) {}

  // Succeeds when each write of the shard that was incomplete at the call has its pieces or is in
  // shard.skipped_writes, and so has each later write that links its blobs. A skip whose proof is
  // older than `min_proof_times` is checked again. From `deadline` on, it starts no
  // batch and fails.
  Task<Status> repair_shard(ShardState& shard, MinProofTimes min_proof_times,
                            TimePoint deadline = kNoDeadline);
  // If the shard is being moved here, copies from its source the blocks of unfinished uploads, and
  // those of superseded versions that a download may need. They must not block the move, so it
  // fails only if the map has interrupted the copy.
  Task<Status> copy_unlinked_blobs(ShardId shard) {
    return move_copier_.copy_unlinked_blobs(shard);
  }
  // Repairs a write that a client waits for, ignoring the budgets. Returns whether it is complete.
  Task<Result<bool>> repair_write_now(ShardId shard, WriteRecord record);

  CopyVerifier& get_verifier() { return context_.verifier; }
  void set_budgets(const HeartbeatResponse& response) { context_.budget.set_rates(response); }
  const TrafficCounters& get_traffic() const { return context_.traffic; }
  // Returns when a move from `source` last stored a block here, or TimePoint::min().
  TimePoint get_last_copy_time(NodeId source) const;

 private:
  RepairContext context_;
  MoveCopier move_copier_{context_};
  PieceDecoder decoder_;
};

}  // namespace dodeca
