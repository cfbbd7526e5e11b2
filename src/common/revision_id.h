#pragma once

// From feature version 3, the id of a revision names the content of its base, because a stage has
// no tag. The low 32 bits of WriteId::random are those of the base's Tag::write_id, XOR a constant.

#include "common/write_record.h"

namespace dodeca {

inline WriteId make_revision_id(WriteId random_id, const Tag& base) {
  constexpr std::uint64_t kBaseMask = 0xffff'ffff;
  // With it, the result differs from the id of the base and from those that directly follow it.
  constexpr std::uint64_t kInvertedBits = 0xa5a5'a5a5;
  random_id.random =
      (random_id.random & ~kBaseMask) | ((base.write_id.random ^ kInvertedBits) & kBaseMask);
  return random_id;
}

// Requires: the write `id` links a blob of the version with the tag `base`.
inline bool is_revision_id(const WriteId& id, const Tag& base) {
  return id == make_revision_id(id, base);
}

}  // namespace dodeca
