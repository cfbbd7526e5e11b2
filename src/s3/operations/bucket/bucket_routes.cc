#include "s3/operations/bucket/bucket_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_bucket_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "ListBuckets",
       .method = "GET",
       .action = {"s3:ListAllMyBuckets", kRead},
       .resource = kService,
       .operation = list_buckets,
       .parameters = {"bucket-region", "continuation-token", "max-buckets", "prefix"}},
      {.name = "CreateBucket",
       .method = "PUT",
       .action = kCreateBucketAction,
       .resource = kNewBucket,
       .operation = create_bucket,
       .headers = join_names(
           {get_payload_headers(),
            {"x-amz-acl", "x-amz-bucket-namespace=global", "x-amz-bucket-object-lock-enabled=false",
             "x-amz-bucket-object-lock-enabled=true",
             "x-amz-object-ownership=BucketOwnerEnforced"}})},
      {.name = "DeleteBucket",
       .method = "DELETE",
       .action = {"s3:DeleteBucket", kModify},
       .resource = kBucket,
       .operation = delete_bucket},
      {.name = "HeadBucket",
       .method = "HEAD",
       .action = kListBucketAction,
       .resource = kBucket,
       .operation = head_bucket},
      {.name = "GetBucketLocation",
       .method = "GET",
       .selector = "location",
       .action = {"s3:GetBucketLocation", kRead},
       .resource = kBucket,
       .operation = get_bucket_location},
  };
}

}  // namespace dodeca::s3
