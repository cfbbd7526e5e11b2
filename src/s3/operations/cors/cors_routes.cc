#include "s3/operations/cors/cors_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_cors_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetBucketCors",
       .method = "GET",
       .selector = "cors",
       .action = {"s3:GetBucketCORS", kRead},
       .resource = kBucket,
       .operation = get_bucket_cors},
      {.name = "PutBucketCors",
       .method = "PUT",
       .selector = "cors",
       .action = {"s3:PutBucketCORS", kModify},
       .resource = kBucket,
       .operation = put_bucket_cors,
       .headers = get_payload_headers()},
      {.name = "DeleteBucketCors",
       .method = "DELETE",
       .selector = "cors",
       .action = {"s3:PutBucketCORS", kModify},
       .resource = kBucket,
       .operation = delete_bucket_cors},
  };
}

}  // namespace dodeca::s3
