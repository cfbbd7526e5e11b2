#pragma once

// The conditions that `dodeca status` reports. docs/alerts.md has a runbook for each name.

#include <span>

#include "protocol/admin_protocol.h"

namespace dodeca {

// In the order of the report: by severity, and causes before their effects.
enum class HealthCode : std::uint8_t {
  kMonitorsUnconfirmed,
  kObjectsLost,
  kGatewaysDown,
  kReadsAtRisk,
  kWritesAtRisk,
  kGroupsFull,
  kPlacementMissing,
  kPlacementInitializing,
  kCertificateInvalid,
  kShardsForgotten,
  kMonitorDown,
  kMonitorSlow,
  kMonitorDiskLow,
  kRackDown,
  kNodeDown,
  kNodeIsolated,
  kNodeUnreachable,
  kGatewayIsolated,
  kNodeFlapping,
  kDiskErrors,
  kDiskFailed,
  kDiskStalled,
  kNodeSlow,
  kDiskFull,
  kNodeNearlyFull,
  kLeaseOverrun,
  kNodeOut,
  kRebuildBlocked,
  kRepairStalled,
  kDrainStalled,
  kMoveStalled,
  kGroupsDegraded,
  kCertificateExpiring,
  kClockSkew,
};

struct HealthDefinition {
  HealthCode code;
  std::string_view name;  // Stable.
  Health severity;
  std::string_view cause;
  std::string_view remedy;
  // What happens without an operator while no timer runs. Empty for nothing.
  std::string_view automatic_action;
};

// In the order of HealthCode.
std::span<const HealthDefinition> get_health_definitions();
const HealthDefinition& get_health_definition(HealthCode code);

// Collects the checks of one status.
class HealthChecks {
 public:
  // The message is the cause, followed by `detail` unless that is empty.
  void add_check(HealthCode code, std::string_view detail,
                 std::optional<Transition> next_action = {});
  // Does nothing if `names` is empty.
  void add_list_check(HealthCode code, const std::vector<std::string>& names,
                      std::optional<Transition> next_action = {});
  // For a check whose automatic action has nothing left to do.
  void clear_next_action(HealthCode code);
  bool contains_check(HealthCode code) const { return checks_.contains(code); }
  // Sets the health and the health_checks of `status`.
  void fill_status(ClusterStatus& status) const;

 private:
  std::map<HealthCode, HealthCheck> checks_;
};

}  // namespace dodeca
