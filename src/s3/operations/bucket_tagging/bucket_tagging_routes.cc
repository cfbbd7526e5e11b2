#include "s3/operations/bucket_tagging/bucket_tagging_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_bucket_tagging_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketTagging",
       .method = "GET",
       .selector = "tagging",
       .action = {"s3:GetBucketTagging", kRead},
       .resource = kBucket,
       .operation = get_bucket_tagging},
      {.name = "PutBucketTagging",
       .method = "PUT",
       .selector = "tagging",
       .action = {"s3:PutBucketTagging", kModify},
       .resource = kBucket,
       .operation = put_bucket_tagging,
       .headers = get_payload_headers()},
      {.name = "DeleteBucketTagging",
       .method = "DELETE",
       .selector = "tagging",
       .action = {"s3:PutBucketTagging", kModify},
       .resource = kBucket,
       .operation = delete_bucket_tagging},
  };
}

}  // namespace dodeca::s3
