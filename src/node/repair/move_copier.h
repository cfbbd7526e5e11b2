#pragma once

#include "cluster/group_route.h"
#include "node/repair/repair_context.h"

namespace dodeca {

// Copies the blobs of a moving shard that no record links, and that a repair therefore omits.
class MoveCopier {
 public:
  explicit MoveCopier(RepairContext& context) : context_(context) {}

  // See PieceRepairer::copy_unlinked_blobs.
  Task<Status> copy_unlinked_blobs(ShardId shard);

 private:
  // One phase of a move, under one map.
  struct MoveStep {
    ShardId shard;
    RepairCause cause = RepairCause::kMoveCopy;
    GroupRoute route;
    Address source;
  };

  Task<Status> copy_unfinished_uploads(const MoveStep& step);
  // It may wait for the gateways' renewals, and then updates step.route.
  Task<Result<std::vector<SupersededBlob>>> list_superseded_blobs(MoveStep& step);
  Task<Status> copy_superseded_blobs(MoveStep step);
  bool try_charge_unrenewed_budget(std::uint64_t byte_count);
  // Returns kStaleEpoch if the map has changed the group or ended the phase.
  Status check_move_step(const MoveStep& step) const;

  RepairContext& context_;
  ClusterConnection& connection_ = context_.connection;
  std::uint64_t unrenewed_budget_bytes_ = 0;
  TimePoint unrenewed_refill_time_ = TimePoint::min();
};

}  // namespace dodeca
