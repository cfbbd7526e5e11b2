#pragma once

// The state that the monitors replicate. Snapshots serialize it, so only append fields.

#include <set>

#include "protocol/cluster_event.h"
#include "protocol/monitor_protocol.h"

namespace dodeca {

// Moves 400 TB in under a week.
inline constexpr std::uint64_t kDefaultThrottle = 700 << 20;

struct NodeUsage {
  std::uint64_t used_bytes = 0;
  std::uint64_t piece_bytes = 0;
  TrafficCounters traffic;  // Of the registered boot_id.

  bool operator==(const NodeUsage&) const = default;
};

// The facts about a node that only the monitors need.
struct NodeRecord {
  NodeUsage usage;
  WallTime down_time;   // For display only.
  WallTime lease_time;  // For display only.
  // The epoch that released its lease, until the node proves to be running after that. Otherwise 0.
  Epoch lease_end_epoch = 0;
  bool is_draining = false;     // Outlasts NodeMembership::kOut.
  bool is_refilling = false;    // Its disk was replaced, and some of its slots are incomplete.
  bool may_share_rack = false;  // See plan_rebuild.
  // The names that its rack had before a rename, until it registers with the present one.
  std::set<std::string> former_racks;
  // Under its last lease, it has returned from being declared lost or has
  // changed its disk, so no barrier has covered its pieces.
  bool has_returned_under_lease = false;

  bool operator==(const NodeRecord&) const = default;
};

struct RebalanceProgress {
  Epoch start_epoch = 0;  // Of the last plan or change of the RebalanceState.
  std::uint64_t moved_bytes = 0;
  std::uint64_t total_bytes = 0;
  std::uint32_t total_move_count = 0;
  // get_placement_capacities of the last plan. Empty if a recovery has kept only the plan's moves.
  std::vector<std::uint64_t> planned_capacities;
  // Slots that were switched back. The move is repeated when the previous holder is dropped.
  std::set<ShardId> interrupted_shards;

  bool operator==(const RebalanceProgress&) const = default;
};

// The last request to add or remove a monitor. The Raft entry of a membership has no such fields.
struct MonitorChange {
  WallTime time;
  ChangeOrigin origin;

  bool operator==(const MonitorChange&) const = default;
};

// See MonitorReservation.
struct ReservedMonitor {
  MonitorId id{};
  std::uint64_t renewal_id = 0;
  Duration duration{};
  WallTime previous_start_time;
  bool reserves_machine = false;

  bool operator==(const ReservedMonitor&) const = default;
};

struct MonitorState {
  ClusterMap map;
  std::vector<NodeRecord> node_records;  // By node id.
  TrafficCounters traffic;
  RebalanceProgress rebalance;
  std::uint64_t throttle_bytes_per_second = kDefaultThrottle;  // 0 means unlimited.
  std::set<MonitorId> used_monitor_ids;
  std::vector<ClusterEvent> events;  // Oldest first.
  MonitorChange monitor_change;
  std::map<MonitorId, std::string> renamed_monitor_racks;  // Override the Raft membership's.
  std::optional<ReservedMonitor> reserved_monitor;
  BucketConfigurations bucket_configurations;  // From kFeatureVersion4.

  const NodeRecord& get_record(NodeId id) const { return node_records.at(to_integer(id)); }
  NodeRecord& get_record(NodeId id) { return node_records.at(to_integer(id)); }
  bool operator==(const MonitorState&) const = default;
};

// Adds to `total` the amount by which `current` exceeds `previous`.
void add_traffic_increase(TrafficCounters& total, const TrafficCounters& previous,
                          const TrafficCounters& current);

// Returns the capacity of each node that can receive slots, and 0 for the others, by node id.
std::vector<std::uint64_t> get_placement_capacities(const ClusterMap& map);

}  // namespace dodeca
