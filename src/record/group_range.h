#pragma once

// A placement group holds the keys whose placement hash starts with its prefix. A split appends one
// bit to the prefix. The child with a 0 keeps the id, so no stored record is renumbered.
//
// The low `initial_depth` bits of a GroupId are the prefix that the group, or its ancestor, had
// when the placement was created. Each higher bit is that of one split, from the first. So the ids
// of all groups of one depth are [0, 2^depth).

#include "record/object_key.h"

namespace dodeca {

struct GroupRange {
  std::uint32_t prefix = 0;  // Below 2^depth.
  int depth = 0;             // In [0, 32].

  bool operator==(const GroupRange&) const = default;
};

// Depends on the bucket and the name only.
std::uint64_t compute_long_key_hash(const ObjectKey& key);

inline PlacementHash compute_placement_hash(const ObjectKey& key) {
  return PlacementHash(compute_long_key_hash(key) >> 32);
}

// Returns the range of `depth` that contains `hash`.
constexpr GroupRange get_group_range(PlacementHash hash, int depth) {
  return {static_cast<std::uint32_t>(std::uint64_t{to_integer(hash)} >> (32 - depth)), depth};
}

// Requires: initial_depth <= range.depth.
constexpr GroupId get_group_id(GroupRange range, int initial_depth) {
  std::uint32_t split_bits = 0;
  for (; range.depth > initial_depth; range.prefix >>= 1)
    split_bits |= (range.prefix & 1) << --range.depth;
  return GroupId{split_bits | range.prefix};
}

}  // namespace dodeca
