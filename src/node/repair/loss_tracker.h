#pragma once

#include "node/repair/block_transfer.h"

namespace dodeca {

// Turns the outcomes of the repairs of one shard into its SkippedWrites and its lost versions.
class LossTracker {
 public:
  LossTracker(RepairContext& context, ShardState& shard) : context_(context), shard_(shard) {}

  // Returns whether the incomplete `record` has a proof that is valid for `min_proof_times`. If it
  // has a confirmed proof and is the highest version of its key, it is reported as lost.
  Task<Result<bool>> check_skipped_write(const WriteRecord& record, MinProofTimes min_proof_times);
  // Returns the error of `item` unless it has its pieces or a proof of their loss. The proof of a
  // staged link holds no slot: while its blobs are needed, a version or a part links them too.
  Status record_outcome(const TransferItem& item, bool is_staged_link);
  // Spares later scans the lookups of those skipped `items` that are still staged.
  Task<> record_staged_states(const std::deque<TransferItem>& items);

 private:
  Task<Status> update_lost_version(const WriteRecord& record);

  RepairContext& context_;
  ShardState& shard_;
  SkippedWrites& skipped_writes_ = shard_.skipped_writes;
};

}  // namespace dodeca
