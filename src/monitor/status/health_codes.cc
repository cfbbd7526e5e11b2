#include "monitor/status/health_codes.h"

#include "common/name_list.h"

namespace dodeca {
namespace {

using enum HealthCode;
using enum Health;

constexpr std::string_view kRestorePieces =
    "restart the nodes that are down, release finished leases, and wait for catch-up";
constexpr std::string_view kRepairPieces = "running nodes catch up and rebuild without delay";
constexpr std::string_view kReplaceCertificate =
    "replace the certificate and key files; they are reloaded without a restart";
constexpr std::string_view kRebuildSlots =
    "their remaining slots are rebuilt unless they have a lease";
constexpr std::string_view kFreeSpace =
    "delete objects or foreign files, or add nodes and run: dodeca rebalance start";

constexpr HealthDefinition kDefinitions[] = {
    {kMonitorsUnconfirmed, kUnconfirmedHealthCode, kCritical,
     "too few nodes confirm that these monitors have the cluster's history",
     "start the other nodes, or check the network; if they are lost for good, and the monitors "
     "were neither restored nor replaced, run: dodeca node declare-lost NAME --trust-monitors",
     "commands work, and waiting nodes join, once enough nodes answer"},
    {kObjectsLost, "OBJECTS_LOST", kCritical, "objects with fewer than 8 intact pieces",
     "start any node that is out and still has its disk; list them with: dodeca audit; then "
     "upload them again or delete them"},
    {kGatewaysDown, "GATEWAYS_DOWN", kCritical, "no gateway serves requests",
     "start a gateway, or check its connections to the monitors and the nodes"},
    {kReadsAtRisk, "READS_AT_RISK", kCritical,
     "placement groups with fewer than 8 available pieces", kRestorePieces,
     "nodes catch up when they return; a rebuild needs 8 pieces"},
    {kWritesAtRisk, "WRITES_AT_RISK", kCritical,
     "placement groups with fewer than 10 available pieces", kRestorePieces, kRepairPieces},
    {kGroupsFull, "GROUPS_FULL", kCritical,
     "placement groups with fewer than 10 owners that have space", kFreeSpace},
    {kPlacementMissing, "PLACEMENT_MISSING", kCritical, "the cluster has no placement table",
     "start at least 12 nodes, then, if the cluster is new, run: dodeca cluster activate"},
    {kPlacementInitializing, "PLACEMENT_INITIALIZING", kCritical,
     "nodes that have not initialized their slots", "wait, and start the nodes that are down",
     "writes are accepted when the last of them has reported"},
    {kCertificateInvalid, "CERTIFICATE_INVALID", kCritical,
     "gateways whose certificate HTTPS clients refuse", kReplaceCertificate},
    {kShardsForgotten, "SHARDS_FORGOTTEN", kCritical,
     "nodes that keep writes of slots which they owned under a map that the monitors lack",
     "only after dodeca monitor recover, stop the present owners of those slots, and for each run: "
     "dodeca node declare-lost NAME; after the deletion of a map.journal, declare none of them "
     "lost"},
    {kMonitorDown, "MONITOR_DOWN", kWarning, "monitors outside the quorum",
     "restart them, or replace them with: dodeca monitor add, dodeca monitor remove"},
    {kMonitorSlow, "MONITOR_SLOW", kWarning, "monitors that are much slower than the others",
     "check their disks, processors and links; replace them if this persists",
     "they leave the leadership to the others"},
    {kMonitorDiskLow, "MONITOR_DISK_LOW", kWarning, "monitors that are running out of disk space",
     "free space on their file systems", "a monitor exits when it cannot write"},
    {kRackDown, "RACK_DOWN", kWarning, "racks with more than half of their nodes down",
     "restore their power or network; rebuilds wait for rack_down_out_timeout"},
    {kNodeDown, "NODE_DOWN", kWarning, "nodes that are down",
     "restart them, or rebuild their slots now with: dodeca node declare-lost NAME"},
    {kNodeIsolated, "NODE_ISOLATED", kWarning, "nodes that reach the leader but not their peers",
     "check their network links and firewall rules"},
    {kNodeUnreachable, "NODE_UNREACHABLE", kWarning,
     "nodes that run, but that gateways cannot reach",
     "check the network links and firewall rules between them",
     "their pieces do not count for leases, and are not rebuilt"},
    {kGatewayIsolated, "GATEWAY_ISOLATED", kWarning,
     "gateways that are not ready, because they reach too few nodes",
     "check their network links and firewall rules, and that the load balancer avoids them"},
    {kNodeFlapping, "NODE_FLAPPING", kWarning, "nodes that keep failing and returning",
     "find the cause in their logs and repair them under a lease, or run: dodeca node drain NAME",
     "their outages add up toward down_out_timeout"},
    {kDiskErrors, "DISK_ERRORS", kWarning, "nodes whose disk has failed reads",
     "check the kernel log; if the count rises, run: dodeca node replace-disk NAME",
     "the unreadable pieces are repaired"},
    {kDiskFailed, "DISK_FAILED", kWarning, "nodes whose disk is missing or has failed",
     "mount or replace the disk, then start the node"},
    {kDiskStalled, "DISK_STALLED", kWarning, "nodes whose disk does not answer",
     "check the kernel log; replace the disk if this recurs"},
    {kNodeSlow, "NODE_SLOW", kWarning, "nodes that are much slower than the others",
     "check their disks, processors and links; replace or drain them if this persists",
     "requests avoid them, and they repair the missed pieces in the background"},
    {kDiskFull, "DISK_FULL", kWarning, "nodes that refuse new pieces for lack of space",
     kFreeSpace},
    {kNodeNearlyFull, "NODE_NEARLY_FULL", kWarning, "nodes that are over 85% full of live data",
     kFreeSpace},
    {kLeaseOverrun, "LEASE_OVERRUN", kWarning,
     "nodes that are still down after their lease expired",
     "restart them, or postpone their rebuild with: dodeca maintenance extend"},
    {kNodeOut, "NODE_OUT", kWarning, "nodes that are out",
     "restart them, or after their rebuild run: dodeca node remove NAME", kRebuildSlots},
    {kRebuildBlocked, "REBUILD_BLOCKED", kWarning,
     "slots of lost nodes that have no node to be rebuilt on",
     "restart the nodes, replace their disks or add nodes to their racks; for a rack that is lost "
     "for good, declare its nodes lost and allow rack sharing",
     "their rebuild starts when a node can receive them"},
    {kRepairStalled, "REPAIR_STALLED", kWarning, "slots that cannot get their missing pieces",
     "free space on full nodes; start the nodes that are down, or rebuild their slots with: "
     "dodeca node declare-lost NAME; if a group has lost 6 disks, run: dodeca cluster accept-loss"},
    {kDrainStalled, "DRAIN_STALLED", kWarning,
     "draining nodes that hold slots while no rebalance runs", "dodeca rebalance start"},
    {kMoveStalled, "MOVE_STALLED", kWarning, "moves whose copies keep failing",
     "repair the network between the nodes, or free space on the destination; or plan again with: "
     "dodeca rebalance cancel, and then dodeca rebalance start"},
    {kGroupsDegraded, "GROUPS_DEGRADED", kWarning,
     "placement groups with fewer than 12 available pieces", kRestorePieces, kRepairPieces},
    {kCertificateExpiring, "CERTIFICATE_EXPIRING", kWarning,
     "certificates that expire soon, are not valid or were not reloaded", kReplaceCertificate},
    {kClockSkew, "CLOCK_SKEW", kWarning, "processes whose clocks differ from the others'",
     "repair the time synchronization of their machines"},
};

static_assert(std::ranges::all_of(kDefinitions, [](const HealthDefinition& definition) {
  return &definition - kDefinitions == to_integer(definition.code);
}));

}  // namespace

std::span<const HealthDefinition> get_health_definitions() { return kDefinitions; }

const HealthDefinition& get_health_definition(HealthCode code) {
  return kDefinitions[to_integer(code)];
}

void HealthChecks::add_check(HealthCode code, std::string_view detail,
                             std::optional<Transition> next_action) {
  const HealthDefinition& definition = get_health_definition(code);
  checks_[code] = {
      .code = std::string(definition.name),
      .severity = definition.severity,
      .message = fmt::format("{}{}{}", definition.cause, detail.empty() ? "" : ": ", detail),
      .remedy = std::string(definition.remedy),
      .next_action =
          next_action ? next_action->description : std::string(definition.automatic_action),
      .next_action_time = next_action ? std::optional(next_action->time) : std::nullopt};
}

void HealthChecks::add_list_check(HealthCode code, const std::vector<std::string>& names,
                                  std::optional<Transition> next_action) {
  if (!names.empty()) add_check(code, format_names(names), std::move(next_action));
}

void HealthChecks::clear_next_action(HealthCode code) {
  if (const auto check = checks_.find(code); check != checks_.end())
    check->second.next_action.clear();
}

void HealthChecks::fill_status(ClusterStatus& status) const {
  for (const auto& [code, check] : checks_) {
    status.health = std::max(status.health, check.severity);
    HealthCheck& added_check = status.health_checks.emplace_back(check);
    std::string& next_action = added_check.next_action;
    if (check.remedy == kRestorePieces && contains_check(kNodeUnreachable)) {
      added_check.remedy = fmt::format("repair the links of NODE_UNREACHABLE; {}", check.remedy);
      if (next_action == kRepairPieces)
        next_action = "other nodes catch up and rebuild; see NODE_UNREACHABLE";
    }
    if (next_action != kRepairPieces && next_action != kRebuildSlots) continue;
    for (const HealthCode cause : {kRebuildBlocked, kRepairStalled}) {
      if (!contains_check(cause)) continue;
      next_action = fmt::format("some slots wait; see {}", get_health_definition(cause).name);
    }
  }
}

}  // namespace dodeca
