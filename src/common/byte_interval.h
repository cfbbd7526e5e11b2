#pragma once

#include <cstdint>

namespace dodeca {

struct ByteInterval {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  bool operator==(const ByteInterval&) const = default;
};

}  // namespace dodeca
