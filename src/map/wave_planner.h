#pragma once

// Which nodes can be in maintenance together. Both problems are NP-hard, so the results are
// heuristic, but always safe and deterministic. All functions require that the nodes exist and
// that `min_piece_count` is in [kWriteQuorum, kSlotCount).

#include "map/admission.h"

namespace dodeca {

enum class WaveUnit : std::uint8_t { kNode, kMachine };

// Partitions `nodes` into few waves, each of which leaves `min_piece_count` owners in every group.
// Ignores failures and leases, but not full disks. A wave consists of whole racks, in the order of
// their names, unless that is unsafe or takes more waves. With kMachine, the `nodes` of a machine
// share a wave, and the monitors on a wave's machines are a minority. A machine that is unsafe by
// itself is alone in its wave.
std::vector<NodeSet> plan_waves(const ClusterMap& map, const NodeSet& nodes, int min_piece_count,
                                WaveUnit unit = WaveUnit::kNode);

// Returns a lower bound of the number of waves of any plan.
std::size_t get_min_wave_count(const ClusterMap& map, const NodeSet& nodes, int min_piece_count);

// Returns a subset of `nodes` that can get a lease now, after running switches at the latest. No
// further one of `nodes` can be added to it.
NodeSet find_largest_safe_subset(const ClusterMap& map, const NodeSet& nodes, int min_piece_count);

}  // namespace dodeca
