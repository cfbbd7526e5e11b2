#include "s3/operations/bucket_lookup.h"

namespace dodeca::s3 {

Task<S3Result<BucketId>> find_bucket(Backend& backend, std::string name) {
  const auto is_marked = [&] {
    const MapPointer map = backend.get_map();
    const auto entry = map->buckets.find(name);
    return entry != map->buckets.end() && map->header.deleting_buckets.contains(entry->second.id);
  };
  // The deletion may have finished since the local map.
  if (is_marked()) DODECA_CO_RETURN_IF_ERROR(co_await backend.refresh_map());
  const Result<std::shared_ptr<const Bucket>> bucket =
      co_await find_map_entry(backend, &ClusterMap::buckets, name);
  DODECA_CO_RETURN_IF_ERROR(bucket);
  if (!*bucket) co_return make_missing_bucket_error(name);
  co_return (*bucket)->id;
}

Task<Status> pass_deletion_fence(Backend& backend, BucketId bucket) {
  const Result<WriteRecord> record = co_await backend.get_object_client().get_record({bucket, ""});
  if (record || record.error().code == ErrorCode::kNotFound) co_return {};
  co_return co_await backend.refresh_map();
}

Task<S3Status> confirm_bucket(Backend& backend, std::string name, BucketId bucket) {
  const S3Result<BucketId> present_bucket = co_await find_bucket(backend, name);
  DODECA_CO_RETURN_IF_ERROR(present_bucket);
  if (*present_bucket == bucket) co_return {};
  co_return make_s3_error(kServiceUnavailable, "bucket={} was deleted and created again", name);
}

}  // namespace dodeca::s3
