#include "s3/operations/acl/acl_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_acl_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketAcl",
       .method = "GET",
       .selector = "acl",
       .action = {"s3:GetBucketAcl", kRead},
       .resource = kBucket,
       .operation = get_bucket_acl},
      {.name = "PutBucketAcl",
       .method = "PUT",
       .selector = "acl",
       .action = {"s3:PutBucketAcl", kModify},
       .resource = kBucket,
       .operation = put_bucket_acl,
       .headers = join_names({get_payload_headers(), {"x-amz-acl"}})},
      {.name = "GetObjectAcl",
       .method = "GET",
       .selector = "acl",
       .action = {"s3:GetObjectAcl", kRead},
       .resource = kObject,
       .operation = get_object_acl,
       .parameters = {"versionId"}},
      {.name = "PutObjectAcl",
       .method = "PUT",
       .selector = "acl",
       .action = {"s3:PutObjectAcl", kModify},
       .resource = kObject,
       .operation = put_object_acl,
       .parameters = {"versionId"},
       .headers = join_names({get_payload_headers(), {"x-amz-acl"}})},
  };
}

}  // namespace dodeca::s3
