#pragma once

#include "cluster/owner_round.h"
#include "cluster/write_flow_control.h"

namespace dodeca {

// Returns the charge of a request that carries `blocks`.
WriteCharge compute_write_charge(WriteLane lane, std::span<const Block> blocks);

// Returns the options of a round that begins now, and that writes to every owner that is reachable
// and has space in its window.
RoundOptions make_write_round_options(ClusterConnection& connection, const GroupRoute& route,
                                      WriteLane lane);

// Returns whether a write quorum of `slots` is counted, up and responsive under the latest map.
// Frequent fences end each round before it can find that out.
bool has_reachable_write_quorum(ClusterConnection& connection, const ObjectKey& key, SlotSet slots);

}  // namespace dodeca
