#include "node/repair/repair_cause.h"

#include "map/admission.h"
#include "map/availability.h"

namespace dodeca {

bool is_copy_runnable(const ClusterMap& map, ShardId shard) {
  return map.header.rebalance_state == RebalanceState::kRunning && is_move_runnable(map, shard);
}

Result<RepairCause> find_repair_cause(const ClusterMap& map, const ShardTable& table,
                                      ShardId shard) {
  const SlotAssignment& slot = map.get_slot(shard);
  const NodeId self = table.get_node_id();
  if (slot.destination == self && is_copy_runnable(map, shard)) return RepairCause::kMoveCopy;
  if (slot.owner != self) {
    return make_error(ErrorCode::kUnavailable, "group={} slot={} may not be filled at epoch={}",
                      to_integer(shard.group), shard.slot, map.epoch);
  }
  if (slot.previous_holder != kNoNode && !slot.is_rebuild) return RepairCause::kMoveRemainder;
  const Result<ShardStatus> status = table.get_stored_status(shard);
  DODECA_RETURN_IF_ERROR(status);
  if (!slot.is_rebuild && status->marks.filled_ownership_epoch != 0) return RepairCause::kCatchUp;
  if (map.get_node(self).lease) {
    return make_error(ErrorCode::kUnavailable, "a rebuild waits for the release of the lease");
  }
  return RepairCause::kRebuild;
}

bool is_awaited_by_barrier(const ClusterMap& map, ShardId shard, RepairCause cause) {
  return cause == RepairCause::kCatchUp && get_barrier_slots(map, shard.group).contains(shard.slot);
}

}  // namespace dodeca
