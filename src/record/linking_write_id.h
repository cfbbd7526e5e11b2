#pragma once

// A stage has no tag and no attributes. So from feature version 3, the id of a write that links
// other blobs names its origin: Tag::write_id of a revision's base, or UploadId::write_id of a
// completion. The low 32 bits of WriteId::random are those of the origin, XOR a constant.

#include "common/ids.h"

namespace dodeca {

inline WriteId make_linking_write_id(WriteId random_id, const WriteId& origin) {
  constexpr std::uint64_t kOriginMask = 0xffff'ffff;
  // With it, the result differs from `origin` and from the ids that directly follow that.
  constexpr std::uint64_t kInvertedBits = 0xa5a5'a5a5;
  random_id.random =
      (random_id.random & ~kOriginMask) | ((origin.random ^ kInvertedBits) & kOriginMask);
  return random_id;
}

// Requires: the write `id` links a blob of the object or upload that `origin` identifies.
inline bool has_origin(const WriteId& id, const WriteId& origin) {
  return id == make_linking_write_id(id, origin);
}

}  // namespace dodeca
