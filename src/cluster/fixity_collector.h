#pragma once

#include <functional>
#include <set>

#include "protocol/node_protocol.h"

namespace dodeca {

// What an audit has found for one object, or for one version in a versioned bucket.
struct ObjectFixity {
  // Returns the lowest number of verified blocks in any row of its bytes. An anchor has none.
  int count_verified_pieces() const;

  ObjectKey key;
  Version version;
  std::uint64_t size = 0;
  SlotSet listing_slots;   // Those that have listed this version, or have failed.
  SlotSet verified_slots;  // Those that have verified their piece or a part of it.
  // By row, the verified_slots that lack either that row or the one before, but not both.
  std::map<std::uint64_t, SlotSet> damage_boundaries;
  WallTime verification_time = WallTime::max();  // The earliest among verified_slots.
  int tail_piece_count = kSlotCount;             // The lowest result among its tails.
  std::vector<ObjectKey> tail_keys;
};

// Returns one without verified slots. Requires: `record` has a version.
ObjectFixity make_object_fixity(const WriteRecord& record);

struct TailFixity {
  int piece_count = 0;
  WallTime verification_time = WallTime::max();
};

// Merges the pages of an audit. It holds the groups that are being audited, all tails, and the
// deferred objects.
class FixityCollector {
 public:
  // `handle_object` gets the objects of a group, except the deferred ones, once its 12 shards have
  // finished.
  explicit FixityCollector(std::function<void(const ObjectFixity&)> handle_object)
      : handle_object_(std::move(handle_object)) {}

  // A record without a version names a key that was being written.
  void add_record(ShardId shard, const AuditedRecord& audited, WallTime time);
  void finish_shard(ShardId shard, bool has_failed);
  // Returns an object with tails, or one that was written while its group was being audited. The
  // caller completes it after the last shard, and passes it to finish_deferred_object.
  std::optional<ObjectFixity> take_deferred_object();
  // Returns null unless every audited owner of the tail has listed it.
  const TailFixity* find_tail(const ObjectKey& key) const;
  void finish_deferred_object(const ObjectFixity& object) { handle_object_(object); }
  void mark_group_incomplete(GroupId group) { incomplete_groups_.insert(group); }
  // Returns the number of groups in which so many owners have failed that objects may be missing.
  std::uint64_t get_incomplete_group_count() const { return incomplete_groups_.size(); }

 private:
  struct Group {
    std::map<ObjectKey, ObjectFixity> objects;
    std::set<ObjectKey> changing_keys;  // An owner may have missed their versions.
    int finished_count = 0;
    SlotSet failed_slots;
  };

  std::function<void(const ObjectFixity&)> handle_object_;
  std::map<GroupId, Group> groups_;
  std::vector<ObjectFixity> deferred_objects_;
  std::map<ObjectKey, TailFixity> tails_;
  std::set<GroupId> incomplete_groups_;
};

}  // namespace dodeca
