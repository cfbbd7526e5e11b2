#pragma once

// The requests that nodes and gateways send to monitors. A request for the leader gets kNotLeader
// from any other monitor.

#include "bucket/configuration.h"
#include "map/map_identity.h"
#include "protocol/attempt_protocol.h"
#include "protocol/cluster_event.h"
#include "protocol/method_id.h"

namespace dodeca {

// Brings a map of the requested epoch up to date: load `snapshot` if present, then apply `deltas`.
struct MapUpdate {
  Buffer snapshot;                          // A serialized ClusterMap, or empty.
  std::vector<Buffer> deltas;               // Serialized MapDelta values of consecutive epochs.
  PlacementId placement_id = kNoPlacement;  // Of the sender's map.
  bool lacks_access_keys = false;           // Of `snapshot`. See MapHistory::lacks_access_keys.
  // Of the sender's map, from the one that contains the requested epoch.
  std::vector<HistorySegment> history_segments;
  // All of the sender's with a snapshot, otherwise those with a revision above the requested epoch.
  BucketConfigurations configurations;
};

// Served by every monitor and every node. Waits up to `max_wait` for an epoch above `known_epoch`.
// A monitor that has nothing newer and knows no leader returns kNoMajority, so that its subscribers
// move to another monitor.
struct GetMapRequest {
  static constexpr MethodId kMethod = MethodId::kGetMap;
  using Response = MapUpdate;

  Epoch known_epoch = 0;
  Duration max_wait{};
};

// A position in the sequence of the announcements that one monitor process has received.
struct FeedCursor {
  std::uint64_t process_id = 0;  // Random, and never 0 for a process.
  std::uint64_t position = 0;
};

struct ProbeResponse {
  MonitorId monitor{};
  bool is_recovered = false;
  Epoch epoch = 0;
  std::optional<Address> leader;
  PlacementId placement_id = kNoPlacement;
  bool has_unapplied_entries = false;  // Retired; it keeps its position.
  std::string version;                 // Of the release.
  WallTime start_time;                 // Changes with each start of the process.
  // If it is not empty, this monitor leads, but not the history of the caller or of the nodes.
  std::string history_conflict;
  bool is_history_accepted = false;  // See LeaderContext.
  // The recorded retries that follow one of ProbeRequest::attempts.
  std::vector<RequestAttempt> later_attempts;
  std::optional<Duration> uptime;  // By the monotonic clock.
  FeedCursor feed_end;             // After the announcements of the request.
  std::optional<WallTime> wall_time;
};

// Served by every monitor from memory: the majority probe, and the discovery of the leader.
struct ProbeRequest {
  static constexpr MethodId kMethod = MethodId::kProbe;
  using Response = ProbeResponse;

  std::vector<KeyHash> announcements;     // Of the writes that wait for this probe.
  std::optional<MapIdentity> caller_map;  // Set to ask for the history_conflict.
  bool forwards_heartbeat = false;        // It precedes the heartbeat of a ForwardToLeaderRequest.
  std::vector<RequestAttempt> attempts;   // Of running writes. The monitor records the retries.
};

// Served by every monitor, for a caller that cannot reach the leader.
struct ForwardToLeaderRequest {
  static constexpr MethodId kMethod = MethodId::kForwardToLeader;
  struct Response {
    Buffer payload;
  };

  MapIdentity caller_map;
  MethodId method{};
  Buffer payload;
  Duration timeout{};
};

struct EpochResponse {
  Epoch epoch = 0;
};

// For the leader. Returns an epoch that includes every change committed before the request.
struct GetEpochRequest {
  static constexpr MethodId kMethod = MethodId::kGetEpoch;
  using Response = EpochResponse;

  // Returns kUnavailable unless the nodes confirm that these monitors have not been replaced.
  bool needs_node_confirmation = false;
  // The name of a node that has yet to follow these monitors. Returns kUnavailable until it may.
  std::string starting_node;
};

// For the leader. Registers a process start, adding the node if its name is new. Repeating it with
// the registered boot_id succeeds. Returns an epoch whose map has the registration.
//
// The node retries after kUnavailable: previous_start_epoch is not the node's start_epoch (so that
// a delayed request cannot replace a later process), or the node is up with another disk. It exits
// after kInvalidArgument, kAlreadyExists or kFailedPrecondition.
struct RegisterNodeRequest {
  static constexpr MethodId kMethod = MethodId::kRegisterNode;
  using Response = EpochResponse;

  std::string name;
  std::string rack;
  Address address;
  std::uint64_t capacity_bytes = 0;
  DiskId disk_id{};
  BootId boot_id{};
  Epoch previous_start_epoch = 0;           // 0 for a new node.
  PlacementId placement_id = kNoPlacement;  // Of the node's map. Another one gets kUnavailable.
};

// Piece bytes written, by cause.
struct TrafficCounters {
  std::uint64_t rebuilt_bytes = 0;
  std::uint64_t catch_up_bytes = 0;
  std::uint64_t moved_bytes = 0;
  std::uint64_t scrub_repaired_bytes = 0;

  bool operator==(const TrafficCounters&) const = default;
};

// A shard together with the ownership_epoch of its slot, which makes a delayed report harmless.
struct ShardOwnership {
  ShardId shard;
  Epoch ownership_epoch = 0;

  bool operator==(const ShardOwnership&) const = default;
};

struct CheckpointAttempt {
  GroupId group{};
  Epoch epoch = 0;

  bool operator==(const CheckpointAttempt&) const = default;
};

inline constexpr Duration kOutOfSpaceDuration = 30s;

struct GarbageReport {
  bool needs_horizon = false;  // The node has garbage that the write_horizon does not cover.
  std::vector<GroupId> checkpoint_groups;  // A checkpoint would collect records of these groups.
  std::vector<CheckpointAttempt> marked_attempts;  // Their records and marks are durable.
  std::uint64_t item_count = 0;  // Records and blobs that wait for a horizon or a checkpoint.
  // The node has been full, and has stored no block of a streamed upload, for kOutOfSpaceDuration.
  bool is_out_of_space = false;
  // Only if is_out_of_space: the groups with garbage that their write horizon does not cover.
  std::vector<GroupId> early_horizon_groups;
};

struct HeartbeatResponse {
  Epoch epoch = 0;
  // This node's shares of the cluster-wide budgets, in piece bytes written. Empty means unlimited.
  std::optional<std::uint64_t> move_bytes_per_second;
  std::optional<std::uint64_t> rebuild_bytes_per_second;
  std::vector<CheckpointAttempt> checkpoint_attempts;  // Running in groups of this node.
  std::vector<NodeId> suspected_nodes;  // The node must check whether it can reach them.
  bool should_probe_writes = false;     // A lease request needs to know that the node can write.
  Epoch required_durable_epoch = 0;     // The node must make a map of at least this epoch durable.
};

// Why the catch-up, refill or rebuild of a slot makes no progress.
enum class StallReason : std::uint8_t {
  kMissingSources,
  kNoSpace,
  // The owner is synced, and lacks only pieces that cannot be decoded without a holder that is out.
  kHoldersOut,
};

// See StoreUsage.
struct NodeSpace {
  std::uint64_t reclaimable_bytes = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t writable_capacity_bytes = 0;
  std::uint64_t file_system_free_bytes = 0;
  std::uint64_t file_system_id = 0;  // Equal for the nodes that share one. 0 if it is unknown.
};

inline constexpr Duration kHeartbeatInterval = 500ms;
inline constexpr std::size_t kMaxReportedLostKeys = 16;

// For the leader. Sent every kHeartbeatInterval, and early when the node has progress to report.
// Each one is the node's whole state under the map of `map_epoch`.
// A node's smaller backlog is normal under load.
inline constexpr std::uint64_t kMinReportedBacklogPieces = 100;

struct HeartbeatRequest {
  static constexpr MethodId kMethod = MethodId::kHeartbeat;
  using Response = HeartbeatResponse;

  NodeId node{};
  BootId boot_id{};
  std::uint64_t sequence_number = 0;  // Increases within one boot_id.
  Epoch map_epoch = 0;
  // False if the process is stopping or its disk is stalled: the leader marks it down at once.
  bool is_serving = true;

  std::uint64_t used_bytes = 0;   // Counted against the capacity.
  std::uint64_t piece_bytes = 0;  // Of the shards that it owns.
  std::uint64_t backlog_pieces = 0;
  TrafficCounters traffic;  // Since the process started.

  // See NodeInfo::incomplete_groups. Meaningful if map_epoch is at least the node's catch_up_epoch.
  // It excludes the slots that have a previous holder, which are unavailable anyway.
  std::vector<GroupId> incomplete_groups;
  // The Barrier::epoch for which the node has completed every group in which it is a barrier owner.
  Epoch completed_barrier_epoch = 0;
  // Moves to this node whose background copy is complete, and the number of the other ones whose
  // source is up and has no lease.
  std::vector<ShardOwnership> copied_shards;
  std::uint32_t runnable_copy_count = 0;
  // Slots of this node that have a former owner, and whose pieces are all durable and verified.
  std::vector<ShardOwnership> verified_shards;
  GarbageReport garbage;

  std::vector<NodeId> unreachable_nodes;
  std::vector<ObjectKey> lost_keys;  // Their highest version cannot be decoded.
  bool is_disk_full = false;
  bool is_disk_stalled = false;
  std::string disk_failure;  // The error that has stopped the store, or empty.
  std::string version;       // Of the release.
  // The time since the end of the last write probe. Its result is in is_serving and is_disk_full.
  std::optional<Duration> write_probe_age;
  std::optional<NodeSpace> space;
  std::map<GroupId, std::uint64_t> lost_count_by_group;  // lost_keys names some of them.
  std::map<GroupId, StallReason> stalled_groups;
  std::optional<Epoch> durable_map_epoch;
  // For verified_shards: the former owners, if the node lacks the piece of a lost version.
  std::map<GroupId, std::set<NodeId>> needed_holders;
  std::map<GroupId, StallReason> stalled_copies;  // Among the moves to this node.
  // Its unusually large shards, and the bytes by which each exceeds the mean.
  std::map<GroupId, std::uint64_t> excess_bytes_by_group;
  // A change of their holders has voided the proof that a version is lost, and its repair is due.
  std::set<GroupId> groups_with_void_proofs;
  // From kMinReportedBacklogPieces on: the sorted groups whose slots are available but lack pieces.
  std::vector<GroupId> lagging_groups;
};

// The SetBucketConfiguration of kFeatureVersion3.
struct SetBucketCorsRequest {
  static constexpr MethodId kMethod = MethodId::kSetBucketCors;
  using Response = EpochResponse;

  std::string name;
  BucketId bucket_id{};
  std::vector<CorsRule> rules;
  ChangeOrigin origin;
};

// For the leader. Returns kAlreadyExists, unless the bucket was created by the same request_id.
struct CreateBucketRequest {
  static constexpr MethodId kMethod = MethodId::kCreateBucket;
  using Response = EpochResponse;

  std::string name;
  std::uint64_t request_id = 0;  // Random. It becomes the bucket id.
  ChangeOrigin origin;
  std::string owner;  // From kFeatureVersion4.
};

enum class BucketDeletionStep : std::uint8_t {
  kMark,    // Makes the owners refuse the bucket's commits, until a timeout.
  kDelete,  // A listing under the mark was empty. Returns kUnavailable if the mark is gone.
  kUnmark,
};

struct DeleteBucketResponse {
  Epoch epoch = 0;
  Epoch mark_epoch = 0;  // 0 if the bucket has no mark after the step.
};

// For the leader. Every step succeeds if the bucket does not exist.
struct DeleteBucketRequest {
  static constexpr MethodId kMethod = MethodId::kDeleteBucket;
  using Response = DeleteBucketResponse;

  BucketId bucket{};
  BucketDeletionStep step = BucketDeletionStep::kMark;
  Epoch mark_epoch = 0;  // From the response to kMark.
  ChangeOrigin origin;
};

}  // namespace dodeca
