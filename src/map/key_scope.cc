#include "map/key_scope.h"

namespace dodeca {

Status validate_key_scope(const KeyScope& scope) {
  constexpr std::size_t kMaxPrefixSize = 255;
  if (scope.prefix.size() > kMaxPrefixSize) {
    return make_error(ErrorCode::kInvalidArgument, "prefix size={} exceeds max_size={}",
                      scope.prefix.size(), kMaxPrefixSize);
  }
  return {};
}

}  // namespace dodeca
