#include "s3/operations/tagging/tagging_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_tagging_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "GetObjectTagging",
       .method = "GET",
       .selector = "tagging",
       .action = {"s3:GetObjectTagging", kRead},
       .resource = kObject,
       .operation = get_object_tagging,
       .parameters = {"versionId"}},
      {.name = "PutObjectTagging",
       .method = "PUT",
       .selector = "tagging",
       .action = {"s3:PutObjectTagging", kModify},
       .resource = kObject,
       .operation = put_object_tagging,
       .parameters = {"versionId"},
       .headers = get_payload_headers()},
      {.name = "DeleteObjectTagging",
       .method = "DELETE",
       .selector = "tagging",
       .action = {"s3:DeleteObjectTagging", kModify},
       .resource = kObject,
       .operation = delete_object_tagging,
       .parameters = {"versionId"}},
  };
}

}  // namespace dodeca::s3
