#include "s3/operations/list/list_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_list_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  const Names parameters = {"delimiter", "encoding-type", "max-keys", "prefix"};
  // No object is archived, so this selects nothing.
  const Names headers = {"x-amz-optional-object-attributes=RestoreStatus"};
  return {
      {.name = "ListMultipartUploads",
       .method = "GET",
       .selector = "uploads",
       .action = {"s3:ListBucketMultipartUploads", kReadUploadIds},
       .resource = kKeyPrefix,
       .operation = list_multipart_uploads,
       .parameters = {"delimiter", "encoding-type", "key-marker", "max-uploads", "prefix",
                      "upload-id-marker"}},
      {.name = "ListObjectVersions",
       .method = "GET",
       .selector = "versions",
       .action = {"s3:ListBucketVersions", kRead},
       .resource = kKeyPrefix,
       .operation = list_object_versions,
       .parameters = join_names({parameters, {"key-marker", "version-id-marker"}}),
       .headers = headers},
      {.name = "ListObjectsV2",
       .method = "GET",
       .selector = "list-type",
       .action = kListBucketAction,
       .resource = kKeyPrefix,
       .operation = list_objects_v2,
       .parameters = join_names({parameters, {"continuation-token", "fetch-owner", "start-after"}}),
       .headers = headers},
      {.name = "ListObjects",
       .method = "GET",
       .action = kListBucketAction,
       .resource = kKeyPrefix,
       .operation = list_objects_v1,
       .parameters = join_names({parameters, {"marker"}}),
       .headers = headers},
  };
}

}  // namespace dodeca::s3
