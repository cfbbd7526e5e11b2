#pragma once

// The operator's requests. All are for the leader (ClusterConnection::call_leader) and idempotent.
// An unknown name returns kNotFound, a bad value kInvalidArgument, and a request that does not fit
// the cluster's state kFailedPrecondition. A refusal for safety is a response with a Refusal.
//
// The response to a change waits until the nodes have stored it for a recovery of the monitors. If
// they cannot, it has a `durability_warning`, because the change may be needed to repair them.
//
// Wall-clock times are for display. Codes such as "NODE_DOWN" are stable; messages are not.

#include "protocol/cluster_event.h"
#include "protocol/monitor_protocol.h"

namespace dodeca {

// Status.

enum class Health : std::uint8_t { kOk, kWarning, kCritical };

constexpr std::string_view get_health_name(Health health) {
  if (health == Health::kOk) return "ok";
  return health == Health::kWarning ? "warning" : "critical";
}

struct HealthCheck {
  std::string code;
  Health severity = Health::kWarning;
  std::string message;
  std::string remedy;
  std::string next_action;                   // What happens without an operator. May be empty.
  std::optional<WallTime> next_action_time;  // Empty if it waits for no timer.
};

inline constexpr std::string_view kUnconfirmedHealthCode = "MONITORS_UNCONFIRMED";

// The first one that applies, in this order.
enum class NodeState : std::uint8_t {
  kMaintenance,  // Has a pending or granted lease.
  kOut,
  kDown,
  kCatchingUp,
  kDraining,
  kUp,
};

inline constexpr std::uint8_t kNodeStateCount = to_integer(NodeState::kUp) + 1;

// Returns "maintenance", "out", "down", "catching-up", "draining" or "up".
constexpr std::string_view get_node_state_name(NodeState state) {
  constexpr std::array<std::string_view, 6> kNames = {"maintenance", "out",      "down",
                                                      "catching-up", "draining", "up"};
  return to_integer(state) < kNames.size() ? kNames[to_integer(state)] : "unknown";
}

// What the monitors do next without an operator.
struct Transition {
  std::string description;  // Followed by " at TIME": "marked out and rebuilt", "lease expires".
  WallTime time;
};

struct NodeStatus {
  std::string name;
  std::string rack;
  Address address;
  NodeState state = NodeState::kUp;
  bool is_up = false;
  bool is_in = true;  // Not out. A draining node is in.
  bool is_leased = false;
  // Up, and has slots that are unsynced, have a backlog or are being rebuilt. Also under a lease.
  bool is_catching_up = false;
  std::uint64_t used_bytes = 0;
  std::uint64_t capacity_bytes = 0;  // The quota, or less if the file system offers less.
  std::uint32_t slot_count = 0;
  std::uint64_t backlog_pieces = 0;
  std::optional<WallTime> state_time;   // When it went down or got its lease.
  std::vector<Transition> transitions;  // In order of time.
  std::uint64_t garbage_items = 0;
  std::string version;                  // Empty if the leader has no heartbeat.
  std::uint64_t reclaimable_bytes = 0;  // A part of used_bytes.
  bool awaits_admission = false;  // It runs, but is down until enough other nodes have started.
  bool is_unreachable = false;    // It is named in NODE_UNREACHABLE.
};

struct MonitorStatus {
  std::string name;
  std::string rack;
  Address address;
  bool is_leader = false;
  bool is_in_quorum = false;
  bool is_voter = true;
  MonitorId id{};
  std::string version;  // Not set by the leader; see ProbeResponse.
};

// The monitor that a roll has reserved. Lease requests count it as unavailable.
struct MonitorReservationStatus {
  std::string monitor;
  std::optional<WallTime> expiry_time;  // Empty while the roll renews it.
};

struct GatewayStatus {
  std::string name;
  std::string version;
  std::string secret_fingerprint;  // See compute_secret_fingerprint.
};

struct RebalanceStatus {
  static constexpr std::uint64_t kUnlimitedRate = 0;

  RebalanceState state = RebalanceState::kIdle;
  // Of the present rebalance, or of the last one while idle.
  std::uint64_t moved_bytes = 0;
  std::uint64_t total_bytes = 0;  // An estimate, made at the start.
  std::uint32_t total_move_count = 0;
  std::uint32_t remaining_move_count = 0;
  std::uint32_t waiting_move_count = 0;  // Remaining, with a source or destination down or leased.
  std::uint64_t throttle_bytes_per_second = kUnlimitedRate;
  std::uint64_t measured_bytes_per_second = 0;
  std::optional<Duration> remaining_duration;  // An estimate.
  std::vector<std::string> destination_racks;  // Of the remaining moves.
  std::uint32_t rate_percent = 100;  // Of the throttle; lower while clients' latency is high.
  bool was_cancelled = false;        // The last one, while idle.
  std::string durability_warning;
};

inline constexpr Duration kClientLoadWindow = 5s;

struct RequestLoad {
  double get_request_rate() const { return request_count / (kClientLoadWindow / 1.0s); }
  double get_error_rate() const { return server_error_count / (kClientLoadWindow / 1.0s); }
  std::uint64_t get_byte_rate() const { return body_bytes / (kClientLoadWindow / 1s); }

  std::uint64_t request_count = 0;
  std::uint64_t server_error_count = 0;
  std::uint64_t body_bytes = 0;
  std::optional<Duration> median_latency;  // See RequestStatistics::latency.
  std::optional<Duration> p99_latency;
};

// The S3 requests of all gateways in one kClientLoadWindow.
struct ClientLoad {
  RequestLoad reads;
  RequestLoad writes;
  RequestLoad others;
};

// Returns the object bytes that `raw_bytes` of pieces hold.
constexpr std::uint64_t get_usable_bytes(std::uint64_t raw_bytes) {
  return raw_bytes / kSlotCount * kDataSlotCount;
}

// In object bytes, under the present placement.
struct UsableCapacity {
  std::uint64_t used_bytes = 0;
  std::uint64_t capacity_bytes = 0;  // Until the first node refuses pieces.
  std::string limiting_node;         // That node. Empty without a placement.
};

struct ClusterStatus {
  Epoch epoch = 0;
  WallTime time;
  Health health = Health::kOk;
  std::string summary;  // For example "reads and writes are available".
  std::vector<HealthCheck> health_checks;
  PlacementState placement_state = PlacementState::kNone;  // Writes are accepted at kActive.
  std::vector<MonitorStatus> monitors;
  std::vector<NodeStatus> nodes;  // By name, without the removed ones.
  // The totals of the nodes that are in.
  std::uint64_t raw_used_bytes = 0;
  std::uint64_t raw_capacity_bytes = 0;
  std::uint32_t group_count = 0;
  std::map<std::uint32_t, std::uint32_t> group_count_by_available_pieces;  // Without zero counts.
  RebalanceStatus rebalance;
  std::uint32_t rebuilding_slot_count = 0;  // Being rebuilt, or waiting for it.
  TrafficCounters traffic;                  // Since the cluster was created.
  ClientLoad clients;
  Duration client_latency_target{};
  std::uint32_t rebuild_rate_percent = 100;  // Like RebalanceStatus::rate_percent.
  std::vector<GatewayStatus> gateways;       // Those that are running.
  FeatureVersion feature_version = kFeatureVersion1;
  std::uint64_t raw_reclaimable_bytes = 0;  // A part of raw_used_bytes.
  std::optional<UsableCapacity> usable;
  std::uint64_t lost_object_count = 0;  // A lower bound.
  std::optional<MonitorReservationStatus> monitor_reservation;
};

struct GetStatusRequest {
  static constexpr MethodId kMethod = MethodId::kGetStatus;
  using Response = ClusterStatus;
};

// Creates the placement table over the registered nodes, of which there must be 12 or more. If it
// exists, succeeds unless `group_count` differs. Wait for PlacementState::kActive afterwards.
struct InitializePlacementRequest {
  static constexpr MethodId kMethod = MethodId::kInitializePlacement;
  struct Response {
    Epoch epoch = 0;
    std::uint32_t group_count = 0;
  };

  // A power of two. The default gives about 200 slots per node, and is at least 256.
  std::optional<std::uint32_t> group_count;
  ChangeOrigin origin;
};

struct ListEventsRequest {
  static constexpr MethodId kMethod = MethodId::kListEvents;
  struct Response {
    Epoch epoch = 0;
    std::vector<ClusterEvent> events;  // The latest ones that match, oldest first.
    bool is_truncated = false;
    bool is_unconfirmed = false;  // The status has kUnconfirmedHealthCode.
  };

  std::uint32_t max_count = 0;
  std::string subject;  // Empty for all.
  std::string code_prefix;
};

// Refusals.

// A node or a monitor that is already unavailable where the request needs it.
struct Blocker {
  std::string name;
  std::string state;              // As get_node_state_name, or "switching".
  std::uint32_t group_count = 0;  // The unsafe groups in which it is unavailable. 0 for a monitor.
  std::string action;             // What the operator can do.
  std::optional<Transition> transition;
  std::string lease_reason;
};

struct Refusal {
  // "TOO_FEW_PIECES", "DISK_FULL", "MONITOR_MAJORITY", "BARRIER_TIMEOUT", "WAIT_TIMEOUT",
  // "LEASE_WITHDRAWN", "LEASE_HELD", "OBJECTS_LOST" or "NODE_HAS_SLOTS". If several apply, this is
  // the first, and `message` covers all.
  std::string code;
  std::string message;
  std::uint32_t unsafe_group_count = 0;
  std::vector<GroupId> unsafe_groups;  // The first 32.
  std::vector<Blocker> blockers;       // Most groups first.
  // The largest subset found of the requested nodes that could get a lease by name now.
  std::vector<std::string> safe_nodes;
  std::vector<std::string> unsafe_nodes;  // The other requested nodes.
};

// Maintenance.

// The union of the named nodes and of the nodes of the named racks. A rack includes its monitors.
struct NodeSelector {
  std::vector<std::string> nodes;
  std::vector<std::string> racks;
  // Otherwise a lease also includes the monitors that have the IP address of one of its nodes.
  bool is_process_only = false;
};

struct LeaseStatus {
  std::string node;
  std::string rack;
  LeaseState state = LeaseState::kPending;
  std::string reason;
  bool covers_rack = false;
  bool is_up = false;
  bool is_overrun = false;  // Expired while the node is down.
  Duration duration{};
  WallTime expiry_time;   // Meaningful once granted.
  WallTime rebuild_time;  // No rebuild starts before it.
  std::string holder;
  bool is_process_only = false;
};

struct MaintenanceResponse {
  Epoch epoch = 0;                 // Of the evaluation or of the grant.
  std::optional<Refusal> refusal;  // Empty if the check passed or the lease is granted.
  std::vector<std::string> nodes;  // The selected nodes.
  std::uint32_t affected_group_count = 0;
  std::uint32_t min_available_pieces = kSlotCount;  // Of the affected groups, under the lease.
  std::vector<std::string> warnings;  // For example that writes have no slack at exactly 10 pieces.
  bool was_already_granted = false;
  std::vector<LeaseStatus> leases;  // Of the selected nodes.
  std::string durability_warning;
};

// Changes nothing.
struct CheckMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kCheckMaintenance;
  using Response = MaintenanceResponse;

  NodeSelector selector;
  Duration duration{};
  std::uint32_t min_piece_count = kWriteQuorum;  // As in RequestMaintenanceRequest.
  // See get_lease_owner. If it is set, the check fails for a node that another owner has leased.
  std::optional<std::string> lease_owner;
  bool ignores_lost_objects = false;  // As in RequestMaintenanceRequest.
};

// Completes when every selected node has a granted lease, or with a refusal that leaves no new
// lease. The caller's existing leases are admitted again, and extended to `duration` from now.
struct RequestMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kRequestMaintenance;
  using Response = MaintenanceResponse;

  NodeSelector selector;
  Duration duration{};
  std::string reason;
  bool should_wait = false;  // Queue until it is safe, instead of being refused.
  // The leader decides within this time. Make it shorter than the deadline of the call.
  Duration timeout = 25s;
  // If not 0, the request leaves the queue, and its lease is granted, only after
  // RenewMaintenanceRequest has confirmed that its caller is still running.
  std::uint64_t renewal_id = 0;
  ChangeOrigin origin;
  // 10 or 11: the available pieces that must remain in each group that loses one.
  std::uint32_t min_piece_count = kWriteQuorum;
  // Otherwise a node gets no lease while it may hold a piece of a lost object that the return of an
  // absent node could restore.
  bool ignores_lost_objects = false;
};

inline constexpr Duration kRenewalInterval = 250ms;

// Sent every kRenewalInterval while a RequestMaintenanceRequest with this id is in progress.
struct RenewMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kRenewMaintenance;
  using Response = EmptyResponse;

  std::uint64_t renewal_id = 0;
  // Takes or renews the MonitorReservation for this id. Fails with kUnsafe if another id has it.
  std::optional<MonitorId> reserved_monitor;
  // Without renewals, the reservation lasts this long, or until the monitor has recovered with a
  // start time other than `previous_start_time`. If that is 0 (unknown), the monitor must start
  // after the reservation. A duration of 0 keeps the present values of both.
  Duration reservation_duration{};
  WallTime previous_start_time;
  // Without `reserved_monitor`: the roll has run no command, so a reservation with a duration
  // stays.
  bool is_withdrawal = false;
  // The command may reboot the machine of `reserved_monitor`, which has no lease. Other leases then
  // count its nodes as unavailable.
  bool reserves_machine = false;
};

struct QueuedRequestStatus {
  std::vector<std::string> nodes;
  std::string reason;
  WallTime arrival_time;
  std::string holder;
};

struct LeaseListResponse {
  Epoch epoch = 0;
  std::vector<LeaseStatus> leases;         // By node name.
  std::vector<QueuedRequestStatus> queue;  // Only for ListMaintenanceRequest. In order of arrival.
  std::optional<MonitorReservationStatus> monitor_reservation;  // Empty for an extension.
  std::string durability_warning;
};

// Makes the leases of the selected nodes, which must all have a granted one, end `duration` from
// now. It never shortens a lease. Returns these leases.
struct ExtendMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kExtendMaintenance;
  using Response = LeaseListResponse;

  NodeSelector selector;
  Duration duration{};
  ChangeOrigin origin;
};

// Ends the leases of the selected nodes and returns them: none, if the request is repeated.
struct ReleaseMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kReleaseMaintenance;
  using Response = LeaseListResponse;

  NodeSelector selector;
  ChangeOrigin origin;
  // See get_lease_owner. If it is set, the leases of all other owners remain.
  std::optional<std::set<std::string>> lease_owners;
};

struct ListMaintenanceRequest {
  static constexpr MethodId kMethod = MethodId::kListMaintenance;
  using Response = LeaseListResponse;
};

// How far a node is on its way back from maintenance.
struct NodeProgress {
  NodeInfo info;
  bool is_serving = false;    // Up, with a recent heartbeat.
  bool is_refilling = false;  // Its disk was replaced, and some of its slots are incomplete.
  // Of the last heartbeat that this leader has received from info.boot_id.
  std::optional<std::uint64_t> heartbeat_sequence_number;
  std::uint64_t backlog_pieces = 0;
  std::uint32_t slot_count = 0;
  std::uint64_t piece_bytes = 0;
  std::uint64_t expected_piece_bytes = 0;  // An estimate from the slots of the complete nodes.
};

struct GetNodeProgressRequest {
  static constexpr MethodId kMethod = MethodId::kGetNodeProgress;
  struct Response {
    std::map<NodeId, NodeProgress> progress_by_node;
  };

  std::set<NodeId> nodes;  // May have been removed.
};

// Rebalance.

struct RackPlan {
  std::string rack;
  std::uint32_t slot_count = 0;
  std::uint32_t planned_slot_count = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;  // Live bytes only.
  std::uint64_t planned_used_bytes = 0;
  std::uint32_t node_count = 0;
};

struct RebalancePlan {
  Epoch epoch = 0;
  std::uint32_t move_count = 0;
  std::uint64_t total_bytes = 0;  // An estimate.
  std::uint64_t throttle_bytes_per_second = RebalanceStatus::kUnlimitedRate;
  std::optional<Duration> estimated_duration;  // At the throttle.
  std::vector<RackPlan> racks;
};

// Changes nothing.
struct PlanRebalanceRequest {
  static constexpr MethodId kMethod = MethodId::kPlanRebalance;
  using Response = RebalancePlan;

  std::optional<std::uint64_t> throttle_bytes_per_second;  // Instead of the cluster's.
};

enum class RebalanceAction : std::uint8_t {
  // Plans and starts. A rebalance in progress keeps its state and totals, and is planned again.
  kStart,
  kPause,
  kResume,
  kCancel,  // Running switches finish, and finished moves stay.
};

// With no rebalance in progress, every action but kStart does nothing.
struct ControlRebalanceRequest {
  static constexpr MethodId kMethod = MethodId::kControlRebalance;
  using Response = RebalanceStatus;

  RebalanceAction action = RebalanceAction::kStart;
  ChangeOrigin origin;
};

// Sets the cluster-wide rate of this rebalance and of later ones.
struct ThrottleRebalanceRequest {
  static constexpr MethodId kMethod = MethodId::kThrottleRebalance;
  using Response = RebalanceStatus;

  std::uint64_t bytes_per_second = RebalanceStatus::kUnlimitedRate;
  ChangeOrigin origin;
};

struct GetRebalanceStatusRequest {
  static constexpr MethodId kMethod = MethodId::kGetRebalanceStatus;
  using Response = RebalanceStatus;
};

// Nodes and monitors.

struct ChangeResponse {
  Epoch epoch = 0;
  std::optional<Refusal> refusal;
  std::string message;  // What happened, and what happens next.
  std::string durability_warning;
};

enum class NodeAction : std::uint8_t {
  kDrain,        // Copies its slots to other nodes, as a rebalance.
  kRemove,       // Refused while it holds slots. An unknown name succeeds.
  kDeclareLost,  // Ends its lease and rebuilds its slots now. The node must be down.
  kUndrain,      // Lets a draining node keep its remaining slots.
};

struct ChangeNodeRequest {
  static constexpr MethodId kMethod = MethodId::kChangeNode;
  using Response = ChangeResponse;

  NodeAction action = NodeAction::kDrain;
  std::string name;
  // For kDeclareLost: rebuild even where that puts a further piece of a group in one rack.
  bool may_share_rack = false;
  ChangeOrigin origin;
  // For kDrain and kUndrain: all nodes of this rack instead of `name`.
  std::string rack;
  // For kDeclareLost: the operator confirms the monitors' history, because too few nodes are left.
  bool trusts_monitors = false;
};

// Renames the rack of its nodes and monitors. `new_name` must be unused.
struct RenameRackRequest {
  static constexpr MethodId kMethod = MethodId::kRenameRack;
  using Response = ChangeResponse;

  std::string name;
  std::string new_name;
  ChangeOrigin origin;
};

// Reopens the closed groups; see map/reopening.h. Refused with
// "OWNERS_DOWN" or "NOT_CONFIRMED".
struct AcceptLossRequest {
  static constexpr MethodId kMethod = MethodId::kAcceptLoss;
  using Response = ChangeResponse;

  bool is_confirmed = false;
  ChangeOrigin origin;
};

// The new monitor must be running, with this id, which no other monitor has ever had.
struct AddMonitorRequest {
  static constexpr MethodId kMethod = MethodId::kAddMonitor;
  using Response = ChangeResponse;

  MonitorId id{};
  std::string name;
  std::string rack;
  Address address;
  ChangeOrigin origin;
};

// Refused if the remaining monitors would have no majority. An unknown name succeeds.
struct RemoveMonitorRequest {
  static constexpr MethodId kMethod = MethodId::kRemoveMonitor;
  using Response = ChangeResponse;

  std::string name;
  ChangeOrigin origin;
};

// Settings.

struct SettingStatus {
  std::string name;
  std::string value;
  std::string default_value;
  std::string description;
};

struct SettingsResponse {
  Epoch epoch = 0;
  std::vector<SettingStatus> settings;
  std::string durability_warning;
};

struct GetSettingsRequest {
  static constexpr MethodId kMethod = MethodId::kGetSettings;
  using Response = SettingsResponse;

  std::string name;  // Empty for all settings.
};

// Returns the setting.
struct SetSettingRequest {
  static constexpr MethodId kMethod = MethodId::kSetSetting;
  using Response = SettingsResponse;

  std::string name;
  std::string value;
  ChangeOrigin origin;
};

// S3 access keys.

struct CreateKeyRequest {
  static constexpr MethodId kMethod = MethodId::kCreateKey;
  struct Response {
    Epoch epoch = 0;
    std::string access_key;
    std::string secret_key;
    std::string durability_warning;
  };

  std::uint64_t request_id = 0;  // Random. It determines the access key id.
  std::string description;
  KeyScope scope;
  ChangeOrigin origin;
  // From kFeatureVersion4. An older leader would ignore them.
  std::string user;
  std::optional<WallTime> expiry_time;
  // Unless it is 0, a user with this many keys gets kFailedPrecondition. Release 0.4.0 ignores it.
  std::uint32_t max_user_key_count = 0;
};

// Returns kAlreadyExists if the id belongs to a key with another secret or scope.
struct ImportKeyRequest {
  static constexpr MethodId kMethod = MethodId::kImportKey;
  using Response = ChangeResponse;

  std::string access_key;
  std::string secret_key;
  std::string description;
  KeyScope scope;
  ChangeOrigin origin;
  // As in CreateKeyRequest.
  std::string user;
  std::optional<WallTime> expiry_time;
};

struct KeyStatus {
  std::string access_key;
  std::string description;
  WallTime creation_time;
  KeyScope scope;
  std::string user;
  std::optional<WallTime> expiry_time;
};

struct ListKeysRequest {
  static constexpr MethodId kMethod = MethodId::kListKeys;
  struct Response {
    std::vector<KeyStatus> keys;
  };
};

// An unknown key succeeds, and the message says so.
struct RevokeKeyRequest {
  static constexpr MethodId kMethod = MethodId::kRevokeKey;
  using Response = ChangeResponse;

  std::string access_key;
  ChangeOrigin origin;
};

}  // namespace dodeca
