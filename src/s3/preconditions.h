#pragma once

// The conditional and range requests of RFC 9110.

#include "client/node_protocol.h"
#include "s3/s3_request.h"

namespace dodeca::s3 {

enum class PreconditionResult { kPassed, kNotModified, kFailed };

// Evaluates If-Match, If-Unmodified-Since, If-None-Match and If-Modified-Since, each with
// `header_prefix` before its name. As HTTP requires, a date that does not parse is no condition.
PreconditionResult evaluate_preconditions(const S3Request& request, std::string_view header_prefix,
                                          const ObjectAttributes& attributes);

// Returns false if the request has an If-Range header that names another version.
bool is_range_applicable(const S3Request& request, const ObjectAttributes& attributes);

// Returns nothing if the request has no Range header.
S3Result<std::optional<ByteRange>> parse_range(const S3Request& request);

}  // namespace dodeca::s3
