#include "map/key_scope.h"

namespace dodeca {

Status validate_key_scope(const ClusterMap& map, const KeyScope& scope) {
  constexpr std::size_t kMaxPrefixSize = 255;
  if (scope.prefix.size() > kMaxPrefixSize) {
    return make_error(ErrorCode::kInvalidArgument, "prefix size={} exceeds max_size={}",
                      scope.prefix.size(), kMaxPrefixSize);
  }
  if ((scope.prefix.empty() && !scope.is_append_only) ||
      map.header.feature_version >= kFeatureVersion2)
    return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the cluster has feature_version={}, whose gateways may ignore this limit of a "
                    "key; run `dodeca cluster upgrade` first",
                    map.header.feature_version);
}

}  // namespace dodeca
