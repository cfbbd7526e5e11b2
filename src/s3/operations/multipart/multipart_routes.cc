#include "s3/operations/multipart/multipart_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_multipart_routes() {
  using enum AccessLevel;
  using enum ResourceKind;
  return {
      {.name = "CreateMultipartUpload",
       .method = "POST",
       .selector = "uploads",
       .action = kPutObjectAction,
       .resource = kObject,
       .operation = create_multipart_upload,
       .headers = join_names(
           {get_new_object_headers(), {"x-amz-checksum-algorithm", "x-amz-checksum-type"}})},
      {.name = "UploadPart",
       .method = "PUT",
       .selector = "uploadId",
       .action = kPutObjectAction,
       .resource = kObject,
       .operation = upload_part,
       .parameters = {"partNumber"},
       .headers = get_payload_headers()},
      {.name = "CompleteMultipartUpload",
       .method = "POST",
       .selector = "uploadId",
       .action = kPutObjectAction,
       .resource = kObject,
       .operation = complete_multipart_upload,
       .headers = join_names(
           {get_checksum_value_headers(),
            get_write_condition_headers(),
            {"x-amz-checksum-type", "x-amz-decoded-content-length", "x-amz-mp-object-size"}})},
      {.name = "AbortMultipartUpload",
       .method = "DELETE",
       .selector = "uploadId",
       .action = {"s3:AbortMultipartUpload", kModify},
       .resource = kObject,
       .operation = abort_multipart_upload},
      {.name = "ListParts",
       .method = "GET",
       .selector = "uploadId",
       .action = {"s3:ListMultipartUploadParts", kRead},
       .resource = kObject,
       .operation = list_parts,
       .parameters = {"max-parts", "part-number-marker"}},
  };
}

}  // namespace dodeca::s3
