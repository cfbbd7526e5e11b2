#pragma once

// The uploadId and partNumber parameters.

#include "object/multipart/multipart.h"
#include "s3/operations/operations.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {

std::optional<UploadId> parse_upload_id(std::string_view text);

// Returns the key of the upload that the request names. A malformed id is NoSuchUpload.
S3Result<ObjectKey> parse_upload_key(const OperationContext& context);
// Converts an error of a function in object/multipart/multipart.h.
S3Failure convert_upload_error(const Error& error, const S3Request& request);

// Returns the metadata of the upload that the request names, or of the object that it has become.
Task<S3Result<Metadata>> read_upload_metadata(OperationContext& context);

// Returns nothing if the request has no partNumber.
S3Result<std::optional<std::uint32_t>> parse_part_number(const S3Request& request);

struct PartTarget {
  ObjectKey key;
  const ChecksumAlgorithm* algorithm = nullptr;  // Of the upload.
};

// Returns the part that the request writes, after reading that its upload is open.
Task<S3Result<PartTarget>> find_part_target(OperationContext& context);
// Finishes a proposed completion of the request's upload, and returns NoSuchUpload if it is
// completed. It must follow a part's commit too: a completion may have begun during the transfer.
Task<S3Status> confirm_upload_incomplete(OperationContext& context);

// Returns the number of parts of a completed object, or nothing if it has no upload.
std::optional<std::uint64_t> get_part_count(const WriteRecord& record);
// Returns the bytes of the `part_number`th part. An object without an upload has one part.
S3Result<ByteRange> find_part_range(const WriteRecord& record, std::uint32_t part_number);

}  // namespace dodeca::s3
