#pragma once

#include <cstddef>

namespace dodeca {

// Starts to load the cache lines of a range. A node that shares its CPU finds its caches cold after
// each wake-up, and this lets the misses of a batch overlap (journal/node-write-path.md).
inline void prefetch_bytes(const void* data, std::size_t size) {
  constexpr std::size_t kLineSize = 64;
  const char* const bytes = static_cast<const char*>(data);
  for (std::size_t offset = 0; offset < size; offset += kLineSize)
    __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

// `object` may be null.
template <class T>
void prefetch_object(const T* object) {
  if (object != nullptr) prefetch_bytes(object, sizeof(T));
}

}  // namespace dodeca
