#pragma once

// The checksum of a multipart object, derived from those of its parts without reading the data.

#include "s3/request/object_metadata.h"

namespace dodeca::s3 {

// What CreateMultipartUpload has selected.
struct UploadChecksum {
  const ChecksumAlgorithm* algorithm = nullptr;  // Null for none.
  std::string_view type;                         // kCompositeType or kFullObjectType.
};

S3Result<UploadChecksum> parse_upload_checksum(const S3Request& request);
// The metadata of an upload is that of its object, and the selection.
void store_upload_checksum(const UploadChecksum& checksum, Metadata& metadata);
// Removes the selection from `metadata`.
UploadChecksum take_upload_checksum(Metadata& metadata);

struct PartChecksum {
  std::string bytes;
  std::uint64_t part_size = 0;
};

// A composite checksum is the checksum of the parts' checksums. A full-object checksum equals the
// CRC of the concatenated data. Requires: a full-object algorithm is a CRC.
Checksum combine_checksums(const UploadChecksum& selection, const std::vector<PartChecksum>& parts);

}  // namespace dodeca::s3
