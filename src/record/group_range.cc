#include "record/group_range.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "record/tail_key.h"

namespace dodeca {

std::uint64_t compute_long_key_hash(const ObjectKey& key) {
  const std::uint64_t hash =
      XXH3_64bits_withSeed(key.name.data(), key.name.size(), to_integer(key.bucket));
  const std::optional<PlacementHash> placement = parse_tail_placement(key);
  return placement ? std::uint64_t{to_integer(*placement)} << 32 | (hash & UINT32_MAX) : hash;
}

}  // namespace dodeca
