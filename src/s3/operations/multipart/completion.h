#pragma once

// The meaning of a CompleteMultipartUpload request, without I/O.

#include "object/multipart/multipart.h"
#include "s3/checksum/checksum.h"
#include "s3/request/s3_request.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {

// Of every part but the last.
inline constexpr std::uint64_t kMinPartSize = 5 << 20;

struct RequestedPart {
  std::uint32_t number = 0;
  std::string etag;  // Without quotes.
  std::vector<Checksum> checksums;
};

struct CompletionRequest {
  std::string_view upload_id;
  std::vector<RequestedPart> parts;  // Not empty, and by ascending number.
  // What the headers state about the whole object.
  std::optional<Checksum> checksum;
  std::optional<std::string_view> checksum_type;
  std::optional<std::uint64_t> object_size;
};

// The result refers to `request`.
S3Result<CompletionRequest> parse_completion(const S3Request& request, const XmlElement& body);

// Verifies `request` against the stored parts, and returns the object that they make up.
S3Result<AssembledObject> assemble_object(const CompletionRequest& request,
                                          const OpenUpload& upload, WallTime time);

// Returns NoSuchUpload unless all that `request` states holds for `object`, which an earlier
// completion of the upload may have assembled.
S3Status verify_completed_object(const CompletionRequest& request, const AssembledObject& object);

}  // namespace dodeca::s3
