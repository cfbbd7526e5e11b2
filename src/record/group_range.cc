#include "record/group_range.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace dodeca {

std::uint64_t compute_long_key_hash(const ObjectKey& key) {
  return XXH3_64bits_withSeed(key.name.data(), key.name.size(), to_integer(key.bucket));
}

}  // namespace dodeca
