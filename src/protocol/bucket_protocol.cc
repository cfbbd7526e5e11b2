#include "protocol/bucket_protocol.h"

namespace dodeca {

std::string find_changed_name(const ChangeBucketRequest::Change& change, const ClusterMap& map) {
  if (const auto* creation = std::get_if<CreateBucketRequest>(&change)) return creation->name;
  if (const auto* setting = std::get_if<SetBucketConfiguration>(&change))
    return setting->change.bucket_name;
  const auto* versioning = std::get_if<SetBucketVersioning>(&change);
  const BucketId id =
      versioning != nullptr ? versioning->bucket : std::get<DeleteBucketRequest>(change).bucket;
  for (const auto& [name, bucket] : map.buckets) {
    if (bucket.id == id) return name;
  }
  return {};
}

}  // namespace dodeca
