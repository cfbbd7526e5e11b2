#include "s3/operations/object/object_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_object_routes() {
  using enum ResourceKind;
  const Names read_parameters = {"partNumber",
                                 "response-cache-control",
                                 "response-content-disposition",
                                 "response-content-encoding",
                                 "response-content-language",
                                 "response-content-type",
                                 "response-expires",
                                 "versionId"};
  const Names read_headers = {
      "if-match", "if-modified-since",          "if-none-match", "if-range", "if-unmodified-since",
      "range",    "x-amz-checksum-mode=ENABLED"};
  const Names deletion_headers = {"x-amz-bypass-governance-retention"};
  return {
      {.name = "GetObject",
       .method = "GET",
       .action = kGetObjectAction,
       .resource = kObject,
       .operation = get_object,
       .parameters = read_parameters,
       .headers = read_headers},
      {.name = "HeadObject",
       .method = "HEAD",
       .action = kGetObjectAction,
       .resource = kObject,
       .operation = head_object,
       .parameters = read_parameters,
       .headers = read_headers},
      {.name = "GetObjectAttributes",
       .method = "GET",
       .selector = "attributes",
       .action = {"s3:GetObjectAttributes", AccessLevel::kRead},
       .resource = kObject,
       .operation = get_object_attributes,
       .parameters = {"versionId"}},
      {.name = "PutObject",
       .method = "PUT",
       .action = kPutObjectAction,
       .resource = kObject,
       .operation = put_object,
       .headers = join_names(
           {get_new_object_headers(), get_payload_headers(), get_write_condition_headers()})},
      {.name = "DeleteObject",
       .method = "DELETE",
       .action = kDeleteObjectAction,
       .resource = kObject,
       .operation = delete_object,
       .parameters = {"versionId"},
       .headers =
           join_names({deletion_headers,
                       {"if-match", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"}})},
      {.name = "DeleteObjects",
       .method = "POST",
       .selector = "delete",
       .action = kDeleteObjectAction,
       .resource = kKeysInBody,
       .operation = delete_objects,
       .headers = join_names({deletion_headers, get_payload_headers()})},
  };
}

}  // namespace dodeca::s3
