#pragma once

#include <cstdint>

namespace dodeca {

// What a read does with a cached version.
enum class CachePolicy : std::uint8_t {
  kValidate,
  // For a condition on the date: a superseded_date can rise without the change of the tag that a
  // validation detects.
  kBypass,
};

}  // namespace dodeca
