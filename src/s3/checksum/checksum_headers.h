#pragma once

// The request headers that select or state a checksum.

#include "s3/checksum/checksum.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

inline constexpr const char* kAlgorithmHeader = "x-amz-checksum-algorithm";

// Returns the algorithm that the header `name` selects, or null if the header is absent.
S3Result<const ChecksumAlgorithm*> parse_algorithm_header(const S3Request& request,
                                                          std::string_view name = kAlgorithmHeader);

// Returns the checksum that an x-amz-checksum-* header or x-amz-trailer states. Its algorithm is
// null if there is none, and its value is empty for a trailer. The value is not validated.
S3Result<Checksum> parse_stated_checksum(const S3Request& request);

// Fails if `stated` is neither null nor the algorithm of the multipart upload.
S3Status validate_upload_algorithm(const ChecksumAlgorithm* stated,
                                   const ChecksumAlgorithm& upload_algorithm);

}  // namespace dodeca::s3
