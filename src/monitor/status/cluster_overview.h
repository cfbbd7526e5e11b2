#pragma once

// The content of the dashboard.

#include "protocol/admin_protocol.h"
#include "protocol/usage_protocol.h"
#include "runtime/task.h"

namespace dodeca {

// What `maintenance check` would answer for one rack by itself.
struct RackSafety {
  std::string rack;
  bool is_leased = false;  // Every node has a lease.
  bool has_enough_pieces = false;
  bool keeps_monitor_majority = false;
  bool leaves_spare_piece = false;
  std::vector<std::string> safe_nodes;  // Without a lease, and can get one together. By name.
  std::optional<Refusal> refusal;

  bool is_safe() const { return !is_leased && has_enough_pieces && keeps_monitor_majority; }
};

// Has no secret and no object name.
struct ClusterOverview {
  ClusterStatus status;
  std::vector<LeaseStatus> leases;
  std::vector<RackSafety> racks;           // By name.
  std::vector<ClientLoad> client_history;  // Oldest first.
  std::vector<ClusterEvent> events;        // The latest ones, oldest first.
  std::vector<QueuedRequestStatus> queue;
  std::optional<UsageReport> usage;
  std::set<std::string> exhausted_quotas;  // "bucket NAME" or "user NAME".
};

// For the leader.
struct GetOverviewRequest {
  static constexpr MethodId kMethod = MethodId::kGetOverview;
  using Response = ClusterOverview;
};

class Leader;
class LeaderContext;

// Requires: this monitor is the leader. Each rack costs passes over the placement table, so it
// yields to the event loop between racks.
Task<ClusterOverview> make_cluster_overview(const LeaderContext& context, const Leader& leader);

}  // namespace dodeca
