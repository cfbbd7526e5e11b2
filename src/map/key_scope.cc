#include "map/key_scope.h"

namespace dodeca {
namespace {

std::size_t get_bucket_names_size(const KeyScope& scope) {
  std::size_t size = 0;
  for (const std::string& name : scope.buckets) size += name.size();
  return size;
}

}  // namespace

Status validate_key_scope(const KeyScope& scope) {
  constexpr std::size_t kMaxPrefixSize = 255;
  if (scope.prefix.size() > kMaxPrefixSize) {
    return make_error(ErrorCode::kInvalidArgument, "prefix size={} exceeds max_size={}",
                      scope.prefix.size(), kMaxPrefixSize);
  }
  return {};
}

Status check_total_scope_size(const KeyScope& scope, const ClusterMap& map) {
  // With the other limits, this keeps the map and the monitors' snapshot within one RPC message.
  constexpr std::size_t kMaxTotalSize = 8 << 20;
  if (scope.buckets.empty()) return {};
  std::size_t total_size = get_bucket_names_size(scope);
  for (const auto& [id, key] : map.access_keys) total_size += get_bucket_names_size(key.scope);
  if (total_size <= kMaxTotalSize) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the bucket names of all keys would have size={}, which must be at most {}",
                    total_size, kMaxTotalSize);
}

}  // namespace dodeca
