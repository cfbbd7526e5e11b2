#pragma once

// The changes of a map that concern get_changed_epoch. They keep it from decreasing, and advance it
// whenever the owners or the counted slots of a group change. `map.epoch` is the epoch being built.

#include "map/cluster_map.h"

namespace dodeca {

// Gives `shard` a new ownership under `owner`. A destination equal to `owner` is cleared. Every
// other former owner of the slot becomes a retained holder.
void switch_slot(ClusterMap& map, ShardId shard, NodeId owner, NodeId previous_holder,
                 bool is_rebuild);
// Ends the switch of `shard`. Of its former owners, only `needed_holders` are retained.
void drop_previous_holder(ClusterMap& map, ShardId shard,
                          const std::set<NodeId>& needed_holders = {});
void drop_retained_holder(ClusterMap& map, NodeId node);

// Sets, changes or removes the lease of `node`.
void set_lease(ClusterMap& map, NodeId node, std::optional<Lease> lease);
// Sets, replaces or removes the barrier. Call it after set_lease, so that the delta holds only the
// groups that no fence_epoch covers.
void set_barrier(ClusterMap& map, std::optional<Barrier> barrier);
// Replaces the barrier of the same pending leases, and fences only the groups whose barrier owners
// change. The other groups keep their progress.
void repeat_barrier(ClusterMap& map, Barrier barrier);

// Makes every cached version dirty, and fences the stages that were sent under earlier maps.
void advance_witness_epoch(ClusterMap& map);

}  // namespace dodeca
