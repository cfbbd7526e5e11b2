#include "s3/operations/versioning/versioning_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_versioning_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketVersioning",
       .method = "GET",
       .selector = "versioning",
       .action = {"s3:GetBucketVersioning", kRead},
       .resource = kBucket,
       .operation = get_bucket_versioning},
      {.name = "PutBucketVersioning",
       .method = "PUT",
       .selector = "versioning",
       .action = {"s3:PutBucketVersioning", kModify},
       .resource = kBucket,
       .operation = put_bucket_versioning,
       .headers = get_payload_headers()},
  };
}

}  // namespace dodeca::s3
