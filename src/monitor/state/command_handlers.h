#pragma once

// The implementation of apply_batch. A handler that fails leaves the state unchanged.

#include "monitor/state/commands.h"

namespace dodeca {

struct CommandContext {
  MonitorState& state;
  ClusterMap& map;  // state.map. Its epoch is already the one being built.
  WallTime time;
};

// commands.cc
Status execute_command(CommandContext context, const command::AnnounceMonitorChange& command);
Status execute_command(CommandContext context, const command::RaiseFeatureVersion& command);
Status execute_command(CommandContext context, const command::SetReservedMonitor& command);
Status execute_command(CommandContext context, const command::RecordRestore& command);

// node_commands.cc
Status execute_command(CommandContext context, const command::RegisterNode& command);
Status execute_command(CommandContext context, const command::SetLiveness& command);
Status execute_command(CommandContext context, const command::ReportGroups& command);
Status execute_command(CommandContext context, const command::ReportUsage& command);
Status execute_command(CommandContext context, const command::MarkOut& command);
Status execute_command(CommandContext context, const command::ChangeNode& command);
Status execute_command(CommandContext context, const command::RenameRack& command);
Status check_node(const ClusterMap& map, NodeId node);
Status check_process(const ClusterMap& map, const NodeProcess& process);
Status check_version(const ClusterMap& map, const NodeVersion& version);
// Checks that `address` can be connected to, and that no monitor or node but `owner` has it.
Status validate_address(const ClusterMap& map, Address address, std::optional<NodeId> owner);
// Returns those of `groups` in which `node` owns a slot, sorted and without duplicates.
std::vector<GroupId> select_owned_groups(const ClusterMap& map, NodeId node,
                                         std::vector<GroupId> groups);

// lease_commands.cc
// A node that joins a leased rack stops with it. Requires: the node holds no slot.
void inherit_rack_lease(CommandContext context, NodeId id);
Status execute_command(CommandContext context, const command::BeginLease& command);
Status execute_command(CommandContext context, const command::FinishBarrier& command);
Status execute_command(CommandContext context, const command::ExtendLeases& command);
Status execute_command(CommandContext context, const command::ReleaseLeases& command);
Status execute_command(CommandContext context, const command::ExpireLease& command);
// Ends the lease of `node`, if any. Pending leases share a barrier, and therefore end together.
void end_lease(ClusterMap& map, NodeId node);
NodeSet get_pending_nodes(const ClusterMap& map);
NodeSet select_unleased_nodes(const ClusterMap& map, const NodeSet& nodes);
// Returns the barrier owners that have restarted since the barrier began or are unavailable in one
// of its groups. Requires: the map has a barrier.
NodeSet find_failed_barrier_owners(const ClusterMap& map);

// placement_commands.cc
Status execute_command(CommandContext context, const command::InitializePlacement& command);
Status execute_command(CommandContext context, const command::PlanMoves& command);
Status execute_command(CommandContext context, const command::SetRebalanceState& command);
Status execute_command(CommandContext context, const command::SetThrottle& command);
Status execute_command(CommandContext context, const command::SwitchSlot& command);
Status execute_command(CommandContext context, const command::RedirectMove& command);
Status execute_command(CommandContext context, const command::SwitchBack& command);
Status execute_command(CommandContext context, const command::RebuildSlot& command);
Status execute_command(CommandContext context, const command::ReleaseSlot& command);
Status execute_command(CommandContext context, const command::AcceptLoss& command);
void cancel_moves_to_node(ClusterMap& map, NodeId node);
// Activates the placement and ends the rebalance and the reopening of groups, if their conditions
// hold.
void advance_placement(MonitorState& state);
bool has_every_owner_reported(const ClusterMap& map);
bool is_present_ownership(const ClusterMap& map, const ShardOwnership& ownership);
bool can_release_slot(const ClusterMap& map, const command::ReleaseSlot& command);

// collection_commands.cc
Status execute_command(CommandContext context, const command::AdvanceWriteHorizon& command);
Status execute_command(CommandContext context, const command::AdvanceEarlyHorizon& command);
Status execute_command(CommandContext context, const command::AdvanceEpochAges& command);
Status execute_command(CommandContext context, const command::CommitCheckpoint& command);

// catalog_commands.cc
Status execute_command(CommandContext context, const command::CreateBucket& command);
Status execute_command(CommandContext context, const command::DeleteBucket& command);
Status execute_command(CommandContext context, const command::SetBucketCors& command);
Status execute_command(CommandContext context, const command::SetBucketConfiguration& command);
Status execute_command(CommandContext context, const command::SetBucketVersioning& command);
Status execute_command(CommandContext context, const command::ChangeIdentity& command);
Status execute_command(CommandContext context, const command::CreateKey& command);
Status execute_command(CommandContext context, const command::RevokeKey& command);
Status execute_command(CommandContext context, const command::SetSetting& command);

}  // namespace dodeca
