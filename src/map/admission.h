#pragma once

// The decisions that admit leases and switches. The leader uses them to choose what to propose, and
// the replicated state machine evaluates them again when it applies the proposal.

#include <map>
#include <set>

#include "common/result.h"
#include "map/reachability.h"

namespace dodeca {

using NodeSet = std::set<NodeId>;

// Returns the names in ascending order.
std::vector<std::string> get_node_names(const ClusterMap& map, const NodeSet& nodes);

Status validate_lease_duration(const ClusterMap& map, Duration duration);
// Returns kFailedPrecondition unless `node` has a granted lease.
Status check_granted_lease(const NodeInfo& node);

// In ascending order of severity.
enum class AdmissionOutcome : std::uint8_t {
  kSafe,
  kAwaitsSwitches,  // Safe once the running switches of a rebalance have finished.
  kAwaitsReports,   // Depends on the first report of a node that has just been marked up.
  kUnsafe,
};

struct MaintenanceDecision {
  AdmissionOutcome outcome = AdmissionOutcome::kSafe;
  std::uint32_t affected_group_count = 0;
  int min_available_count = kSlotCount;
  bool has_running_switch = false;  // In an affected group.
  // The slots that stay available, by group id. Empty for a group that is not affected.
  std::vector<SlotSet> slots_by_group;
  std::vector<GroupId> unsafe_groups;
  // The other nodes that are unavailable in an unsafe group, and the number of these groups.
  std::map<NodeId, std::uint32_t> group_count_by_blocking_node;
  // The requested nodes whose pieces may restore lost objects, and the number of their groups.
  std::map<NodeId, std::uint32_t> group_count_by_needed_holder;
  int required_count = kWriteQuorum;  // The highest minimum that an unsafe group misses.
  // The unsafe groups that reach their minimum only with the slots of get_full_slots.
  std::uint32_t full_group_count = 0;
  NodeSet unreachable_nodes;  // The blocking nodes that would count if the gateways reached them.
};

// Decides whether every group in which one of `requested_nodes` is an owner or a previous holder
// keeps kWriteQuorum available slots without them, and `min_piece_count` if it loses one through
// them. The slots of get_full_slots do not count, and the minimum applies to the slots that each
// gateway reaches. Requires: the nodes exist.
MaintenanceDecision evaluate_maintenance(const ClusterMap& map, const NodeSet& requested_nodes,
                                         int min_piece_count = kWriteQuorum,
                                         const Reachability& reachability = {});

// Returns the slots of `group` whose owners have a full disk, and so cannot keep it writable during
// a lease. Returns the empty set if the group would accept no writes even without any lease.
SlotSet get_full_slots(const ClusterMap& map, GroupId group);

// Returns the slots of `group` that are available, or will be once a running switch has finished.
SlotSet get_expected_slots(const ClusterMap& map, GroupId group);

// A lease request that waits until it is safe.
struct QueuedRequest {
  NodeSet nodes;
  int min_piece_count = kWriteQuorum;
  NodeSet earlier_leased_nodes;  // Their present leases began before the request arrived.
  NodeSet unreachable_nodes;     // They count as failed unless they have a lease.
};

// Returns whether `request` will be safe once all leases have ended and their nodes have caught up.
// Otherwise it waits for the repair of a failure, or can never be safe.
bool is_safe_after_leases(const ClusterMap& map, const QueuedRequest& request);
// Returns whether a lease on `nodes`, together with the other leases that are younger than
// `request`, would keep it unsafe after the earlier leases have ended. The lease of a node that is
// catching up delays nothing: `request` waits for that node anyway, and the work may be its repair.
bool would_delay_request(const ClusterMap& map, const NodeSet& nodes, const QueuedRequest& request);

std::set<std::string> get_leased_racks(const ClusterMap& map);

// Returns whether `node` is up, and has reported that none of its slots is unsynced or has a
// backlog.
bool has_caught_up(const NodeInfo& node);
// Returns whether `node` is an owner, a previous holder or a retained holder in `group`.
bool is_holder(const PlacementGroup& group, NodeId node);
// Returns whether `node` is a retained holder of a released slot of `group`.
bool is_retained_for_lost_objects(const PlacementGroup& group, NodeId node);
// Returns whether `node` is a holder or a destination in `group`.
bool has_role(const PlacementGroup& group, NodeId node);
// Returns whether `node` has yet to fill a new disk.
bool is_node_refilling(const ClusterMap& map, NodeId node);

// The following functions require that `shard` exists.

// Returns whether `shard` has a destination, both it and the owner are up and have no lease, and
// the owner's disk is not waiting for the refill of that shard.
bool is_move_runnable(const ClusterMap& map, ShardId shard);
// Returns whether the destination of `shard` may become its owner now.
bool can_switch_to_destination(const ClusterMap& map, ShardId shard);
// Returns the former owner that may replace the owner of `shard` now, if that one is down.
std::optional<NodeId> find_switch_back_holder(const ClusterMap& map, ShardId shard);
bool can_switch_back(const ClusterMap& map, ShardId shard);
// Returns whether `shard` may be rebuilt elsewhere now, once the timers of its owner have expired:
// the owner is out, or it is down and the group has fewer than kWriteQuorum available slots.
// `stalled_slots` count as sources too; see StallReason::kHoldersOut.
bool can_rebuild_shard(const ClusterMap& map, ShardId shard, SlotSet stalled_slots = {});
// Returns whether enough other owners are synced for a new owner of `shard`.
bool has_rebuild_sources(const ClusterMap& map, ShardId shard, SlotSet stalled_slots);
// Returns whether `destination`, which must exist, may become the owner of `shard` in a rebuild.
bool can_receive_rebuild(const ClusterMap& map, ShardId shard, NodeId destination);

}  // namespace dodeca
