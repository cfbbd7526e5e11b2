#pragma once

#include "protocol/node_protocol.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

// Returns nothing if the request has no Range header.
S3Result<std::optional<ByteRange>> parse_range(const S3Request& request);

// Returns nothing if the request has no x-amz-copy-source-range header.
S3Result<std::optional<ByteRange>> parse_copy_range(const S3Request& request);

}  // namespace dodeca::s3
