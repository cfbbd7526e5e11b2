#pragma once

// The entries of the monitors' log. A command carries what the leader observed or drew, and is
// checked again against the state to which it is applied. Only append fields and alternatives.

#include <functional>
#include <variant>

#include "map/admission.h"
#include "map/identity_change.h"
#include "map/planner.h"
#include "monitor/state/monitor_state.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

// One process of a node. A command about a process that has been replaced fails.
struct NodeProcess {
  NodeId node{};
  BootId boot_id{};
};

// Any start and any change of the lease invalidates the timer that led to a command.
struct NodeVersion {
  NodeId node{};
  Epoch fence_epoch = 0;
};

namespace command {

struct RegisterNode {
  RegisterNodeRequest request;
};
struct SetLiveness {
  NodeProcess process;
  bool is_up = false;
  std::string reason;  // Why it is down.
};
struct ReportGroups {
  NodeProcess process;
  Epoch map_epoch = 0;
  std::vector<GroupId> incomplete_groups;
  bool is_disk_full = false;
};
struct ReportUsage {
  NodeProcess process;
  NodeUsage usage;
};
// The timers of a down node have expired. Ends its lease.
struct MarkOut {
  NodeVersion version;
};
struct ChangeNode {
  NodeId node{};
  NodeAction action = NodeAction::kDrain;
  bool may_share_rack = false;
};

struct BeginLease {
  NodeSet nodes;
  std::set<std::string> racks;  // Requested as a whole. `nodes` includes their nodes.
  Duration duration{};
  std::string reason;
  std::set<MonitorId> down_monitors;
  // See Lease.
  bool is_process_only = false;
  std::string holder;
  // From kFeatureVersion5: up in the map, but without a recent heartbeat. They become barrier
  // owners only of the groups that have too few others.
  NodeSet silent_nodes;
};
enum class BarrierOutcome : std::uint8_t {
  kGrant,  // Every barrier owner has reported completion.
  kRetry,  // With the owners that are available now.
  kWithdraw,
};
struct FinishBarrier {
  Epoch barrier_epoch = 0;
  BarrierOutcome outcome = BarrierOutcome::kWithdraw;
};
struct ExtendLeases {
  NodeSet nodes;
  Duration duration{};
  // From kFeatureVersion5: `duration` is what remains of the leases, and may exceed the maximum.
  bool is_remainder = false;
};
struct ReleaseLeases {
  NodeSet nodes;
};
// The node is up or out at the expiry of its lease.
struct ExpireLease {
  NodeVersion version;
};

struct InitializePlacement {
  std::vector<std::array<NodeId, kSlotCount>> owners_by_group;
  PlacementId placement_id = kNoPlacement;
};
// Replaces the destinations. Moves that are no longer valid are skipped.
struct PlanMoves {
  std::vector<PlannedMove> moves;
  std::uint64_t total_bytes = 0;
};
struct SetRebalanceState {
  RebalanceState state = RebalanceState::kIdle;
};
struct SetThrottle {
  std::uint64_t bytes_per_second = 0;
};
struct SwitchSlot {
  NodeProcess destination;
  ShardOwnership ownership;
};
// From kFeatureVersion5.
struct RedirectMove {
  ShardId shard;
  NodeId previous_destination{};
  NodeId destination{};  // In the same rack.
};
struct SwitchBack {
  ShardOwnership ownership;
};
struct RebuildSlot {
  ShardOwnership ownership;
  NodeVersion owner;
  NodeId destination{};
  SlotSet stalled_slots;  // See can_rebuild_shard.
};
struct ReleaseSlot {
  NodeProcess owner;
  Epoch map_epoch = 0;  // Of the report.
  ShardOwnership ownership;
  NodeSet needed_holders;  // See HeartbeatRequest.
};
struct AcceptLoss {
  std::vector<GroupId> groups;
};

struct CreateBucket {
  std::string name;
  BucketId id{};
  std::string owner;
};
struct CreateKey {
  std::string access_key;
  std::string secret;
  std::string description;
  KeyScope scope;
  std::string user;
  std::optional<WallTime> expiry_time;
  std::string session_secret;
};
// The SetBucketConfiguration of kFeatureVersion3.
struct SetBucketCors {
  std::string name;
  BucketId id{};
  std::vector<CorsRule> rules;
};
struct RevokeKey {
  std::string access_key;
};
struct SetSetting {
  std::string name;
  std::string value;
  // The leader validates the value and sets this. See check_version1_setting for older entries.
  std::optional<bool> is_default;
};

// The map's next_write_horizon has been `horizon` for max_write_duration.
struct AdvanceWriteHorizon {
  Epoch horizon = 0;
};
// `group` has had no room for a write since the map reached `horizon`.
struct AdvanceEarlyHorizon {
  GroupId group{};
  Epoch horizon = 0;
};
// `last_epoch` has been the last of the map's epoch_ages for `elapsed_time`.
struct AdvanceEpochAges {
  Epoch last_epoch = 0;
  Duration elapsed_time{};
};
// Every owner has stored the mark.
struct CommitCheckpoint {
  GroupId group{};
  GroupCheckpoint checkpoint;
};
struct DeleteBucket {
  DeleteBucketRequest request;
};

// Precedes a change of the Raft membership.
struct AnnounceMonitorChange {
  ChangeOrigin origin;
};

struct RaiseFeatureVersion {
  FeatureVersion version = 0;
};

struct RenameRack {
  std::string name;
  std::string new_name;
};

struct SetReservedMonitor {
  std::optional<ReservedMonitor> monitor;
};

// From kFeatureVersion4.
struct SetBucketConfiguration {
  SectionChange change;
  std::optional<Epoch> base_revision;  // From kFeatureVersion5. See protocol/bucket_protocol.h.
};

// From kFeatureVersion4. See protocol/bucket_protocol.h.
struct SetBucketVersioning {
  BucketId bucket{};
  std::optional<bool> is_enabled;
  std::optional<DefaultRetention> object_lock;
};
struct ChangeIdentity {
  IdentityChange change;
};

// From kFeatureVersion5. It adds only an event.
struct RecordRestore {
  std::string bucket_name;
  std::string detail;
};

}  // namespace command

using Command =
    std::variant<command::RegisterNode, command::SetLiveness, command::ReportGroups,
                 command::ReportUsage, command::MarkOut, command::ChangeNode, command::BeginLease,
                 command::FinishBarrier, command::ExtendLeases, command::ReleaseLeases,
                 command::ExpireLease, command::InitializePlacement, command::PlanMoves,
                 command::SetRebalanceState, command::SetThrottle, command::SwitchSlot,
                 command::SwitchBack, command::RebuildSlot, command::ReleaseSlot,
                 command::CreateBucket, command::CreateKey, command::RevokeKey, command::SetSetting,
                 command::AdvanceWriteHorizon, command::CommitCheckpoint, command::DeleteBucket,
                 command::SetBucketCors, command::AdvanceEpochAges, command::AnnounceMonitorChange,
                 command::RaiseFeatureVersion, command::RenameRack, command::AcceptLoss,
                 command::AdvanceEarlyHorizon, command::SetReservedMonitor,
                 command::SetBucketConfiguration, command::SetBucketVersioning,
                 command::ChangeIdentity, command::RecordRestore, command::RedirectMove>;

// One log entry. Its commands succeed or fail independently, and produce at most one epoch.
struct CommandBatch {
  WallTime time;  // For display only.
  std::vector<Command> commands;
  ChangeOrigin origin;
  // Applies only to a map that holds nothing but the founding monitors.
  FeatureVersion initial_feature_version = kFeatureVersion1;
  std::uint64_t segment_id = 0;  // Of the leader's HistorySegment.
};

struct BatchResult {
  Epoch epoch = 0;
  std::optional<Error> error;  // Of the last command.
};

// Receives the map on which each command of a batch is about to run. May be empty.
using CommandObserver = std::function<void(const ClusterMap&)>;

// Deterministic. The epoch advances if and only if the map changes.
BatchResult apply_batch(MonitorState& state, const CommandBatch& batch,
                        const CommandObserver& observer = {});

}  // namespace dodeca
