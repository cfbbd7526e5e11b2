#pragma once

#include <functional>

#include "protocol/node_protocol.h"

namespace dodeca {

// What an audit has found for one object, or for one version in a versioned bucket.
struct ObjectFixity {
  // Returns the lowest number of verified blocks in any row.
  int count_verified_pieces() const;

  ObjectKey key;
  Version version;
  std::uint64_t size = 0;
  SlotSet verified_slots;  // Those that have verified their piece or a part of it.
  // By row, the verified_slots that lack either that row or the one before, but not both.
  std::map<std::uint64_t, SlotSet> damage_boundaries;
  WallTime verification_time = WallTime::max();  // The earliest among verified_slots.
  int tail_piece_count = kSlotCount;             // The lowest result among its tails.
  std::vector<ObjectKey> tail_keys;
};

// Merges the pages of an audit. It holds only the groups that are being audited.
class FixityCollector {
 public:
  // `handle_object` gets the objects of a group once its 12 shards have finished.
  explicit FixityCollector(std::function<void(const ObjectFixity&)> handle_object)
      : handle_object_(std::move(handle_object)) {}

  void add_page(ShardId shard, const std::vector<AuditedRecord>& records, WallTime time);
  void finish_shard(ShardId shard, bool has_failed);
  // Follows the last shard. An object with tails has to wait for the groups of those.
  void finish_heads();
  // Returns the number of groups in which so many shards have failed that objects may be missing.
  std::uint64_t get_incomplete_group_count() const { return incomplete_group_count_; }

 private:
  struct Group {
    std::map<ObjectKey, ObjectFixity> objects;
    int finished_count = 0;
    int failed_count = 0;
  };

  std::function<void(const ObjectFixity&)> handle_object_;
  std::map<GroupId, Group> groups_;
  std::vector<ObjectFixity> heads_;
  std::map<ObjectKey, std::pair<int, WallTime>> tails_;  // The verified pieces, and their time.
  std::uint64_t incomplete_group_count_ = 0;
};

}  // namespace dodeca
