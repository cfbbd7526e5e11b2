#pragma once

// Diagnostics that read the owners' disks. Both require a map with an active placement, and return
// kUnavailable otherwise; call ClusterConnection::refresh_map first.

#include "cluster/cluster_connection.h"
#include "cluster/fixity_collector.h"

namespace dodeca {

struct PieceLocation {
  NodeId owner = kNoNode;
  std::optional<Error> error;  // Set if the owner did not answer.
  bool is_synced = false;
  std::optional<Tag> highest_tag;
  bool has_verified_piece = false;  // Of ObjectLocation::record.
};

struct ObjectLocation {
  // Returns whether `record` exists and is neither a tombstone nor a delete marker.
  bool has_object() const;
  SlotSet get_verified_slots() const;
  // Below kReadQuorum, `record` may be outdated or missing.
  int count_synced_owners() const;

  MapPointer map;  // Resolves the node ids.
  GroupId group{};
  // The highest version on any owner that answered. It may be a tombstone.
  std::optional<WriteRecord> record;
  std::array<PieceLocation, kSlotCount> pieces;  // By slot.
};

// Asks the 12 owners of `key` to verify their pieces of its highest version.
Task<Result<ObjectLocation>> locate_object(ClusterConnection& connection, ObjectKey key,
                                           TimePoint deadline);

struct AuditOptions {
  std::size_t max_concurrent_shards = 64;
  // How long a shard that is fenced, syncing or unreachable is retried without progress.
  Duration retry_timeout = 10s;
  FixityCollector* fixity = nullptr;  // May be null.
};

struct FailedShard {
  ShardId shard;
  NodeId owner = kNoNode;
  Error error;
};

struct DamagedPiece {
  ObjectKey key;  // For the tail of an audited head, that of the head or its version.
  ShardId shard;
  NodeId owner = kNoNode;
};

// The most failed shards and damaged pieces that an AuditReport lists. Their counts are exact.
inline constexpr std::size_t kMaxAuditListSize = 1000;

struct AuditReport {
  MapPointer map;  // Resolves the node ids.
  std::uint64_t shard_count = 0;
  std::uint64_t record_count = 0;  // Summed over the shards, so 12 for each version.
  std::uint64_t verified_bytes = 0;
  std::uint64_t failed_shard_count = 0;  // Shards that could not be audited to their end.
  std::uint64_t damaged_piece_count = 0;
  // Shards that were verified without the records of some other owner.
  std::uint64_t partial_shard_count = 0;
  // Objects whose head or tail had to be located, and had too few owners for that.
  std::uint64_t unchecked_object_count = 0;
  // Every object, version or part that cannot be decoded, or that lacks a tail.
  std::set<ObjectKey> lost_keys;
  std::set<NodeId> unreachable_owners;
  std::vector<FailedShard> failed_shards;
  std::vector<DamagedPiece> damaged_pieces;

  // True if every stripe saved before the audit began has 12 verified pieces.
  bool is_clean() const {
    return failed_shard_count == 0 && partial_shard_count == 0 && damaged_piece_count == 0 &&
           unchecked_object_count == 0 && lost_keys.empty();
  }
};

// Has the owner of every shard verify all of its pieces.
Task<Result<AuditReport>> audit_cluster(ClusterConnection& connection, AuditOptions options = {});

}  // namespace dodeca
