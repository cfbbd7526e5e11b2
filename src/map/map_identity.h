#pragma once

// Decides whether one map continues another. docs/monitor-recovery.md explains when it does not.

#include <span>

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

struct MapIdentity {
  PlacementId placement_id = kNoPlacement;
  Epoch epoch = 0;
  std::uint64_t segment_id = 0;  // Of the map's last HistorySegment, or 0.
};

MapIdentity get_map_identity(const ClusterMap& map);

// Returns the segment that contains `epoch`, if there is one, and the later ones.
std::span<const HistorySegment> select_segments_from(std::span<const HistorySegment> segments,
                                                     Epoch epoch);

// Returns kFailedPrecondition if `segments`, from a map of at least its epoch, exclude `ancestor`.
Status check_segments(std::span<const HistorySegment> segments, const MapIdentity& ancestor);

// Returns kFailedPrecondition if `map` is known to be neither `ancestor` nor a successor of it.
Status check_ancestor(const ClusterMap& map, const MapIdentity& ancestor);

// Begins a segment at the epoch of `map`, unless its last one has `id`.
void record_segment(ClusterMap& map, std::uint64_t id);

}  // namespace dodeca
