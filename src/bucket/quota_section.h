#pragma once

#include "map/identity_change.h"

namespace dodeca {

// Only the CLI changes it.
struct QuotaSection {
  using Value = Limits;
  static constexpr std::string_view kName = "quota";
  static constexpr std::size_t kMaxSize = 256;
};

}  // namespace dodeca
