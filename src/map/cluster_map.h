#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/feature_version.h"
#include "common/ids.h"
#include "common/time.h"
#include "record/write_record.h"

namespace dodeca {

enum class LeaseState : std::uint8_t { kPending, kGranted };

struct Lease {
  LeaseState state = LeaseState::kPending;
  Epoch epoch = 0;  // Of the request, the grant or the last extension.
  Duration duration{};
  WallTime expiry_time;  // Only a hint. The leader times the lease on its monotonic clock.
  std::string reason;
  bool covers_rack = false;      // The whole rack was requested, including its monitors.
  bool is_process_only = false;  // The node's machine, with any monitor on it, keeps running.
  std::string holder;            // The ChangeOrigin::actor of the request.

  bool operator==(const Lease&) const = default;
};

enum class NodeMembership : std::uint8_t {
  kIn,
  kDraining,  // Serves its slots, which are being moved away.
  kOut,       // Its slots are being rebuilt elsewhere.
  kRemoved,   // Holds nothing. The entry remains so that its id is not reused.
};

struct NodeInfo {
  std::string name;
  std::string rack;
  Address address;
  std::uint64_t capacity_bytes = 0;
  DiskId disk_id{};
  BootId boot_id{};
  bool is_up = false;
  NodeMembership membership = NodeMembership::kIn;
  Epoch start_epoch = 0;  // Registered boot_id.
  // The last epoch that registered a start, or that began or ended a lease or a barrier for it.
  Epoch fence_epoch = 0;
  // The last epoch that registered a start or marked the node up. The node must reconcile and
  // repair each of its shards at this epoch or a later one.
  Epoch catch_up_epoch = 0;
  // False until the node reports under catch_up_epoch; all of its slots are unavailable meanwhile.
  bool has_reported = false;
  // Sorted. The groups in which the node owns a slot that is unsynced or has a backlog.
  std::vector<GroupId> incomplete_groups;
  std::optional<Lease> lease;
  bool is_disk_full = false;  // It has recently reported that it may refuse new pieces.
  // It is out, and no repair waits for the pieces on its disk.
  bool is_declared_lost = false;

  bool operator==(const NodeInfo&) const = default;
};

// The nodes in all fields of all slots of one group are distinct, and so are its retained holders.
// Only a retained holder can have a second role, as the destination of its own slot.
struct SlotAssignment {
  NodeId owner = kNoNode;
  // Set from a switch until the owner has verified its pieces. It serves piece reads only.
  NodeId previous_holder = kNoNode;
  // The destination of a planned move. It copies in the background and never counts.
  NodeId destination = kNoNode;
  // Set with previous_holder if the switch replaced a lost node.
  bool is_rebuild = false;
  Epoch ownership_epoch = 0;  // Gave the slot to `owner`.

  bool operator==(const SlotAssignment&) const = default;
};

// All 12 owners of a group have stored, at `epoch` or later, every record begun before `horizon`.
struct GroupCheckpoint {
  Epoch epoch = 0;
  Epoch horizon = 0;

  bool operator==(const GroupCheckpoint&) const = default;
};

// A former owner of `slot` besides its previous holder. It serves piece reads only.
struct RetainedHolder {
  SlotIndex slot = 0;
  NodeId node = kNoNode;

  bool operator==(const RetainedHolder&) const = default;
};

struct PlacementGroup {
  std::array<SlotAssignment, kSlotCount> slots;
  // A lower bound of get_changed_epoch. An epoch that changes an owner sets it to that epoch. An
  // epoch that drops a previous holder sets it to the former value of get_changed_epoch.
  Epoch min_changed_epoch = 0;
  GroupCheckpoint checkpoint;  // The last committed one.
  // The holders that a switch has displaced before their release, and those
  // that may have a piece of a lost object which the owner of their slot lacks.
  std::vector<RetainedHolder> retained_holders;
  // Advances only while the group is out of space. See get_write_horizon.
  Epoch early_write_horizon = 0;

  bool operator==(const PlacementGroup&) const = default;
};

// The evidence that the pending leases wait for. At most one barrier exists at a time.
struct Barrier {
  Epoch epoch = 0;
  // The barrier owners of each group, by group id. Empty for a group that is not affected.
  std::vector<SlotSet> slots_by_group;

  bool operator==(const Barrier&) const = default;
};

enum class PlacementState : std::uint8_t {
  kNone,          // Nodes register; `groups` is empty.
  kInitializing,  // No write has been accepted, so an owner is synced without a source.
  kActive,
};

enum class RebalanceState : std::uint8_t { kIdle, kRunning, kPaused };

struct MonitorInfo {
  MonitorId id{};
  std::string name;
  std::string rack;
  Address address;
  bool is_voter = true;

  bool operator==(const MonitorInfo&) const = default;
};

// A lower bound of the time since an epoch was committed, on the monitors' monotonic clocks.
struct EpochAge {
  Epoch epoch = 0;
  Duration age{};

  bool operator==(const EpochAge&) const = default;
};

// The consecutive maps that one leader has committed. Monitors that continue from an older map give
// the following epochs another id.
struct HistorySegment {
  Epoch first_epoch = 0;
  std::uint64_t id = 0;  // Random, and never 0.

  bool operator==(const HistorySegment&) const = default;
};

// A copy of the fields of a monitor's NodeRecord that a recovery must find on the nodes.
struct ArchivedNodeRecord {
  bool is_draining = false;
  bool is_refilling = false;
  bool may_share_rack = false;
  std::set<std::string> former_racks;
  bool has_returned_under_lease = false;

  bool operator==(const ArchivedNodeRecord&) const = default;
};

// The small fields of the map. A delta carries all of them if one has changed.
struct MapHeader {
  PlacementState placement_state = PlacementState::kNone;
  std::vector<MonitorInfo> monitors;
  RebalanceState rebalance_state = RebalanceState::kIdle;
  // The settings that differ from their defaults, by name.
  std::map<std::string, std::string> settings;
  Epoch write_horizon = 0;  // A lower bound of get_write_horizon for every group.
  // The epoch of the last advance. It becomes the write_horizon after max_write_duration.
  Epoch next_write_horizon = 0;
  // The buckets whose commits are refused, with the epochs that marked them.
  std::map<BucketId, Epoch> deleting_buckets;
  Epoch fence_epoch = 0;  // A lower bound of the changed_epoch of every group.
  PlacementId placement_id = kNoPlacement;
  // By ascending epoch. At most the first one has reached the abandoned_upload_timeout that applied
  // when the last one was added.
  std::vector<EpochAge> epoch_ages;
  FeatureVersion feature_version = kFeatureVersion1;
  // The last epoch that changed the monitors to which writes are announced, or made announcements
  // mandatory. See advance_witness_epoch.
  Epoch witness_epoch = 0;
  // The latest ones, by ascending epoch.
  std::vector<HistorySegment> history_segments;
  // See map/reopening.h.
  std::set<GroupId> reopening_groups;
  // Omits the default records.
  std::map<NodeId, ArchivedNodeRecord> archived_records;
  // The first epoch whose feature_version is at least kFeatureVersion3, or 0 before that.
  Epoch version_3_epoch = 0;
  // From kFeatureVersion5, a copy of the monitors' rebalance throttle for their recovery.
  std::optional<std::uint64_t> archived_throttle;

  Epoch get_last_aged_epoch() const { return epoch_ages.empty() ? 0 : epoch_ages.back().epoch; }
  bool operator==(const MapHeader&) const = default;
};

// Only gateways interpret it. An origin or a request header may contain one '*'.
struct CorsRule {
  std::string id;
  std::vector<std::string> origins;
  std::vector<std::string> methods;
  std::vector<std::string> request_headers;
  std::vector<std::string> exposed_headers;
  std::optional<std::uint64_t> max_age_s;

  bool operator==(const CorsRule&) const = default;
};

inline constexpr std::size_t kMaxBucketCount = 10'000;

struct Bucket {
  BucketId id{};
  WallTime creation_time;
  std::vector<CorsRule> cors_rules;  // Empty from kFeatureVersion4. See bucket/cors_section.h.
  // The epoch of the last change of its BucketConfiguration, or 0 if that is empty.
  Epoch configuration_revision = 0;
  std::string owner;  // The user whose usage includes it. May be empty.

  bool operator==(const Bucket&) const = default;
};

// The retention that each new version gets unless its request names one.
struct DefaultRetention {
  RetentionMode mode = RetentionMode::kNone;
  std::uint32_t period = 0;
  bool is_in_years = false;  // Otherwise `period` counts days.

  bool operator==(const DefaultRetention&) const = default;
};

// Of a bucket whose versioning is enabled or suspended. Each change fences every group.
struct BucketVersioning {
  bool is_enabled = false;
  bool has_object_lock = false;  // Requires is_enabled, and never ends.
  DefaultRetention default_retention;

  bool operator==(const BucketVersioning&) const = default;
};

// What an access key may do.
struct KeyScope {
  bool is_read_only = false;
  std::set<std::string> buckets;  // By name; they need not exist. Empty for all buckets.
  std::string prefix;             // Of the object keys.
  bool is_append_only = false;    // It can create objects, but neither change nor delete them.

  bool contains_bucket(const std::string& name) const {
    return buckets.empty() || buckets.contains(name);
  }
  bool operator==(const KeyScope&) const = default;
};

struct AccessKey {
  std::string secret;
  std::string description;
  WallTime creation_time;
  KeyScope scope;
  // The rest is set only from kFeatureVersion4.
  std::string user;  // Empty for a key of the account.
  std::optional<WallTime> expiry_time;
  std::string session_secret;  // Of a user's key: signs its temporary credentials. Never shown.

  bool operator==(const AccessKey&) const = default;
};

// A user or a role. Only gateways interpret the policies, which are JSON texts.
struct Identity {
  std::uint64_t id = 0;  // Random, so that it differs from an earlier identity of the same name.
  WallTime creation_time;
  Epoch revision = 0;                           // Of the last change.
  std::map<std::string, std::string> policies;  // By name.
  std::string trust_policy;                     // Of a role.
  std::map<std::string, std::uint64_t> limits;  // By name.

  bool operator==(const Identity&) const = default;
};

// One committed version of the cluster map.
struct ClusterMap {
  Epoch epoch = 0;  // 0 for the empty map of a process that has not received one.
  MapHeader header;
  std::vector<NodeInfo> nodes;
  std::vector<PlacementGroup> groups;  // The count is a power of two.
  std::optional<Barrier> barrier;
  std::map<std::string, Bucket> buckets;         // By name.
  std::map<std::string, AccessKey> access_keys;  // By access key id.
  // The latest deleted buckets, with the epochs that deleted them. Nodes drop their records.
  std::map<BucketId, Epoch> deleted_buckets;
  std::map<std::string, Identity> identities;              // By "user/NAME" or "role/NAME".
  std::map<BucketId, BucketVersioning> versioned_buckets;  // From kFeatureVersion4.

  // Returns null if the bucket has never had versioning.
  const BucketVersioning* find_versioning(BucketId bucket) const {
    const auto entry = versioned_buckets.find(bucket);
    return entry != versioned_buckets.end() ? &entry->second : nullptr;
  }
  // Requires: `id` exists in this map.
  const NodeInfo& get_node(NodeId id) const { return nodes.at(to_integer(id)); }
  NodeInfo& get_node(NodeId id) { return nodes.at(to_integer(id)); }
  const PlacementGroup& get_group(GroupId id) const { return groups.at(to_integer(id)); }
  PlacementGroup& get_group(GroupId id) { return groups.at(to_integer(id)); }
  const SlotAssignment& get_slot(ShardId id) const { return get_group(id.group).slots.at(id.slot); }
  SlotAssignment& get_slot(ShardId id) { return get_group(id.group).slots.at(id.slot); }

  bool contains_shard(ShardId id) const {
    return to_integer(id.group) < groups.size() && id.slot < kSlotCount;
  }
  bool operator==(const ClusterMap&) const = default;
};

using MapPointer = std::shared_ptr<const ClusterMap>;

// Ignores removed nodes.
std::optional<NodeId> find_node_by_name(const ClusterMap& map, std::string_view name);

// Returns "#ID" for an unknown bucket.
std::string find_bucket_name(const ClusterMap& map, BucketId id);

// Identifies a key in the announcement of a write. Its value is part of the wire protocol.
using KeyHash = std::uint32_t;
KeyHash compute_key_hash(const ObjectKey& key);

// Requires: the map has groups. Uses the high bits of the hash, so that a group can be split.
GroupId get_group_of_key(const ClusterMap& map, const ObjectKey& key);

// Returns the last epoch that changed the owners of `group`, changed which of them are counted, or
// registered the start of a holder. It never decreases. Deriving it from the nodes keeps the delta
// of a restart or a lease proportional to the nodes involved, not to their groups.
Epoch get_changed_epoch(const ClusterMap& map, GroupId group);

// The owners of `group` refuse the blocks, stages and commits of writes begun before this epoch.
Epoch get_write_horizon(const ClusterMap& map, GroupId group);

// Returns the last epoch that changed an owner of `group`.
Epoch get_ownership_epoch(const ClusterMap& map, GroupId group);

}  // namespace dodeca
