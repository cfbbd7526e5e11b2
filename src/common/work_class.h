#pragma once

#include <cstdint>

namespace dodeca {

// The priority of work that no client has requested. The values are part of the wire protocol.
enum class WorkClass : std::uint8_t {
  kUrgent,       // A client may be waiting for it, so it is never delayed.
  kRepair,       // Restores redundancy: a catch-up or a rebuild.
  kMove,         // The background copy of a rebalance.
  kMaintenance,  // Audit, scrub, garbage collection and compaction.
};

}  // namespace dodeca
