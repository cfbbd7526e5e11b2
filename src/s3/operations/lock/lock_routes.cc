#include "s3/operations/lock/lock_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_lock_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetObjectLockConfiguration",
       .method = "GET",
       .selector = "object-lock",
       .action = {"s3:GetBucketObjectLockConfiguration", kRead},
       .resource = kBucket,
       .operation = get_object_lock_configuration},
      {.name = "PutObjectLockConfiguration",
       .method = "PUT",
       .selector = "object-lock",
       .action = {"s3:PutBucketObjectLockConfiguration", kModify},
       .resource = kBucket,
       .operation = put_object_lock_configuration,
       .headers = join_names({get_payload_headers(), {"x-amz-bucket-object-lock-token"}})},
      {.name = "GetObjectRetention",
       .method = "GET",
       .selector = "retention",
       .action = {"s3:GetObjectRetention", kRead},
       .resource = kObject,
       .operation = get_object_retention,
       .parameters = {"versionId"}},
      {.name = "PutObjectRetention",
       .method = "PUT",
       .selector = "retention",
       .action = {"s3:PutObjectRetention", kModify},
       .resource = kObject,
       .operation = put_object_retention,
       .parameters = {"versionId"},
       .headers = join_names({get_payload_headers(), {"x-amz-bypass-governance-retention"}})},
      {.name = "GetObjectLegalHold",
       .method = "GET",
       .selector = "legal-hold",
       .action = {"s3:GetObjectLegalHold", kRead},
       .resource = kObject,
       .operation = get_object_legal_hold,
       .parameters = {"versionId"}},
      {.name = "PutObjectLegalHold",
       .method = "PUT",
       .selector = "legal-hold",
       .action = {"s3:PutObjectLegalHold", kModify},
       .resource = kObject,
       .operation = put_object_legal_hold,
       .parameters = {"versionId"},
       .headers = get_payload_headers()},
  };
}

}  // namespace dodeca::s3
