#pragma once

#include "cli/roll/roll_context.h"

namespace dodeca {

// Returns whether a roll leaves `node` alone: it is removed, or it was not named and is out, or is
// down on a selected machine.
bool is_skipped(const RollOptions& options, const NodeInfo& node);

// Returns the nodes that a command for one of `hosts` can stop, none if the roll is process-only.
// Those that are down without a lease of this roll are omitted: a lease would delay their rebuild.
NodeSet find_affected_nodes(const ClusterMap& map, const RollOptions& options,
                            const RollState& state, const HostSet& hosts);

std::string format_down_node_obstacle(const NodeInfo& node);

// A down node of `hosts` outside `leased_nodes` can return, and then stops with its machine.
// Returns why the command must wait if a group has under `min_piece_count` without it, or the empty
// string.
std::string find_down_node_obstacle(const ClusterMap& map, const RollOptions& options,
                                    const HostSet& hosts, const NodeSet& leased_nodes,
                                    int min_piece_count);

// Returns kUnsafe if a machine of `nodes` could not be stopped even in a healthy cluster. The
// pieces of `drained_node` do not count.
Status check_machines(const ClusterMap& map, const RollOptions& options, const NodeSet& nodes,
                      NodeId drained_node = kNoNode);

// Returns the pieces that the lease of `wave` must leave. That is options.min_piece_count, unless
// only the nodes that have failed in this roll block it. Then it is one fewer if that is permitted
// and suffices, and nothing otherwise. The swap of a failed disk may leave one fewer if only other
// failed nodes block it.
std::optional<int> select_min_piece_count(const ClusterMap& map, const RollOptions& options,
                                          const RollState& state, const NodeSet& wave);

// Returns the end of the progress line of a lease that leaves `min_piece_count`, which may be
// empty.
std::string_view format_slack_note(const RollOptions& options, int min_piece_count);

// Waits in the monitors' queue until every node of `wave` on a machine with a remaining command has
// a granted lease of this roll, and sets the context's lease_time. Returns false if the wave has to
// be planned again, because its nodes, its blockers or the placement have changed. Unless it
// returns true, it leaves no new lease on a machine whose command has not begun. It continues the
// present wait.
Result<bool> acquire_wave_lease(RollContext& context, const NodeSet& wave, int min_piece_count);

}  // namespace dodeca
