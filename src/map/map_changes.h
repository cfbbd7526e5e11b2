#pragma once

// The changes of a map that concern get_changed_epoch. They keep it from decreasing, and advance it
// whenever a group's owners change or one stops counting. `map.epoch` is the epoch being built.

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
// Like set_lease, for a change after which no fewer owners count: a grant, an extension or an end.
// From kFeatureVersion4, it fences nothing. A write under an older map only counts too few owners.
void relax_lease(ClusterMap& map, NodeId node, std::optional<Lease> lease);
// Returns a number that every start of `node` and every change of its lease changes.
Epoch get_node_version(const NodeInfo& node);
// Removes the barrier of leases that are granted. From kFeatureVersion4, it fences only the groups
// in which further owners count, because their writes may be waiting for those.
void complete_barrier(ClusterMap& map);
// Sets, replaces or removes the barrier. Call it after set_lease, so that the delta holds only the
// groups that no fence_epoch covers.
void set_barrier(ClusterMap& map, std::optional<Barrier> barrier);
// Replaces the barrier of the same pending leases, and fences only the groups whose barrier owners
// change. The other groups keep their progress.
void repeat_barrier(ClusterMap& map, Barrier barrier);

// Makes every cached version dirty, and fences the stages that were sent under earlier maps.
void advance_witness_epoch(ClusterMap& map);

}  // namespace dodeca
