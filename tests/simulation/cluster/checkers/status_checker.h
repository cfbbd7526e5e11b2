#pragma once

// Compares the status with the nodes' stores, and with what a client gets.

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {

// After this long without a request or a new fault, the status must be exact.
inline constexpr Duration kStatusSettleDuration = 15s;

// The used bytes, the reclaimable bytes and the capacity.
using NodeBytes = std::array<std::uint64_t, 3>;

struct SampledStatus {
  Result<ClusterStatus> status;
  // Every value of each store, from before the heartbeats of `status` until its arrival.
  std::map<const Machine*, std::set<NodeBytes>> node_bytes;
};

SampledStatus sample_status(SimulatedCluster& cluster);
// The bytes of each serving node must be a value that its store had, and fit its disk.
void check_status_bytes(SimulatedCluster& cluster, const SampledStatus& sampled);

// Compares the pieces, the backlogs and the bytes. Requires: no request or fault has begun or ended
// for kStatusSettleDuration, no link is blocked, and no object is lost.
void check_status_against_disks(SimulatedCluster& cluster);

// Reads and overwrites every key, and compares the outcomes with the headline and the health.
void check_status_against_requests(CheckedCluster& cluster);

// Fills the file systems of a few nodes of a converged cluster, writes, lets it settle, and runs
// both checks. Then it ends these faults.
void check_status_under_faults(CheckedCluster& cluster, Random& random);

}  // namespace dodeca
