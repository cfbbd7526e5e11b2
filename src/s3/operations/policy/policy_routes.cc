#include "s3/operations/policy/policy_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_policy_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketPolicy",
       .method = "GET",
       .selector = "policy",
       .action = {"s3:GetBucketPolicy", kRead},
       .resource = kBucket,
       .operation = get_bucket_policy},
      {.name = "PutBucketPolicy",
       .method = "PUT",
       .selector = "policy",
       .action = {"s3:PutBucketPolicy", kModify},
       .resource = kBucket,
       .operation = put_bucket_policy,
       .headers =
           join_names({get_payload_headers(), {"x-amz-confirm-remove-self-bucket-access=false"}})},
      {.name = "DeleteBucketPolicy",
       .method = "DELETE",
       .selector = "policy",
       .action = {"s3:DeleteBucketPolicy", kModify},
       .resource = kBucket,
       .operation = delete_bucket_policy},
      {.name = "GetBucketPolicyStatus",
       .method = "GET",
       .selector = "policyStatus",
       .action = {"s3:GetBucketPolicyStatus", kRead},
       .resource = kBucket,
       .operation = get_bucket_policy_status},
      {.name = "GetPublicAccessBlock",
       .method = "GET",
       .selector = "publicAccessBlock",
       .action = {"s3:GetBucketPublicAccessBlock", kRead},
       .resource = kBucket,
       .operation = get_public_access_block},
      {.name = "PutPublicAccessBlock",
       .method = "PUT",
       .selector = "publicAccessBlock",
       .action = {"s3:PutBucketPublicAccessBlock", kModify},
       .resource = kBucket,
       .operation = put_public_access_block,
       .headers = get_payload_headers()},
      {.name = "DeletePublicAccessBlock",
       .method = "DELETE",
       .selector = "publicAccessBlock",
       .action = {"s3:PutBucketPublicAccessBlock", kModify},
       .resource = kBucket,
       .operation = delete_public_access_block},
  };
}

}  // namespace dodeca::s3
