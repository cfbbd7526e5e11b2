#pragma once

// The requests that storage nodes serve for the recovery of the monitors, also while they are not
// registered. docs/monitor-recovery.md explains the procedure.

#include "protocol/monitor_protocol.h"

namespace dodeca {

struct SurveyResponse {
  std::string name;
  DiskId disk_id{};
  PlacementId placement_id{};  // Of the node's map.
  Epoch epoch = 0;             // Of the node's map.
  Epoch seal_epoch = 0;
  std::uint64_t segment_id = 0;  // See MapIdentity.
  Epoch durable_epoch = 0;       // Of the map on the node's disk. Release 0.4.0 sends none.
};

// With a seal_epoch, the node durably stops accepting maps below it. It returns kFailedPrecondition
// unless seal_epoch exceeds both its present one and the epoch of its map, so at most one recovery
// can seal a node at one epoch. A node with another placement_id replies and is not sealed.
struct SurveyNodeRequest {
  static constexpr MethodId kMethod = MethodId::kSurveyNode;
  using Response = SurveyResponse;

  PlacementId placement_id{};
  std::optional<Epoch> seal_epoch;
  // The node first tries to make a map of at least this epoch durable. Release 0.4.0 ignores it.
  Epoch required_durable_epoch = 0;
};

// Gives the node the recovered map, which names the new monitor. Returns when it is durable.
struct InstallMapRequest {
  static constexpr MethodId kMethod = MethodId::kInstallMap;
  using Response = EmptyResponse;

  MapUpdate update;
};

}  // namespace dodeca
