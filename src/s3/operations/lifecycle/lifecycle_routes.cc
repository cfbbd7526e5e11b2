#include "s3/operations/lifecycle/lifecycle_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_lifecycle_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketLifecycleConfiguration",
       .method = "GET",
       .selector = "lifecycle",
       .action = {"s3:GetLifecycleConfiguration", kRead},
       .resource = kBucket,
       .operation = get_bucket_lifecycle},
      {.name = "PutBucketLifecycleConfiguration",
       .method = "PUT",
       .selector = "lifecycle",
       .action = {"s3:PutLifecycleConfiguration", kModify},
       .resource = kBucket,
       .operation = put_bucket_lifecycle,
       .headers =
           join_names({get_payload_headers(),
                       {"x-amz-transition-default-minimum-object-size=all_storage_classes_128K",
                        "x-amz-transition-default-minimum-object-size=varies_by_storage_class"}})},
      {.name = "DeleteBucketLifecycle",
       .method = "DELETE",
       .selector = "lifecycle",
       .action = {"s3:PutLifecycleConfiguration", kModify},
       .resource = kBucket,
       .operation = delete_bucket_lifecycle},
  };
}

}  // namespace dodeca::s3
