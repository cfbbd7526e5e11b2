#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// Who asked for a change, and why. The caller states both: every holder of the cluster secret has
// the same rights, so this is a history for operators and no proof.
struct ChangeOrigin {
  std::string actor;  // "USER@HOST". Empty for a decision of the monitors.
  std::string reason;

  bool operator==(const ChangeOrigin&) const = default;
};

// One change of the map, or several of the same kind in quick succession.
struct ClusterEvent {
  Epoch epoch = 0;  // Of the first change.
  WallTime time;
  std::string code;  // Stable, such as "LEASE_GRANTED".
  ChangeOrigin origin;
  std::string detail;
  std::vector<std::string> subjects;  // The nodes, monitors, buckets, keys or settings.
  std::uint32_t slot_count = 0;       // For SLOTS_MOVED and SLOTS_REBUILT.

  bool operator==(const ClusterEvent&) const = default;
};

}  // namespace dodeca
