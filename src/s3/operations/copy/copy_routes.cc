#include "s3/operations/copy/copy_operations.h"

namespace dodeca::s3 {

std::vector<Route> make_copy_routes() {
  using enum ResourceKind;
  const Names source_headers = {
      "x-amz-copy-source", "x-amz-copy-source-if-match", "x-amz-copy-source-if-modified-since",
      "x-amz-copy-source-if-none-match", "x-amz-copy-source-if-unmodified-since"};
  // No object has annotations, so these select nothing.
  const Names annotation_headers = {"x-amz-object-annotation-directive=COPY",
                                    "x-amz-object-annotation-directive=EXCLUDE"};
  return {
      {.name = "CopyObject",
       .method = "PUT",
       .selector = "x-amz-copy-source",
       .action = kPutObjectAction,
       .resource = kObjectAndCopySource,
       .operation = copy_object,
       .headers = join_names(
           {get_new_object_headers(),
            get_write_condition_headers(),
            source_headers,
            annotation_headers,
            {"x-amz-checksum-algorithm", "x-amz-metadata-directive", "x-amz-tagging-directive"}})},
      {.name = "UploadPartCopy",
       .method = "PUT",
       .selector = "uploadId&x-amz-copy-source",
       .action = kPutObjectAction,
       .resource = kObjectAndCopySource,
       .operation = upload_part_copy,
       .parameters = {"partNumber", "uploadId"},
       .headers = join_names({source_headers, {"x-amz-copy-source-range"}})},
  };
}

}  // namespace dodeca::s3
