#pragma once

// The conditional requests of RFC 9110.

#include "object/cache/cache_policy.h"
#include "record/write_record.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

enum class PreconditionOutcome { kPassed, kNotModified, kFailed };

struct PreconditionResult {
  PreconditionOutcome outcome = PreconditionOutcome::kPassed;
  std::string_view condition;  // The header that does not hold, without the prefix.
};

// Returns how to read the attributes for evaluate_preconditions.
CachePolicy select_cache_policy(const S3Request& request, std::string_view header_prefix);
// Evaluates If-Match, If-Unmodified-Since, If-None-Match and If-Modified-Since, each with
// `header_prefix` before its name. As HTTP requires, a date that does not parse is no condition.
PreconditionResult evaluate_preconditions(const S3Request& request, std::string_view header_prefix,
                                          const ObjectAttributes& attributes);

// Returns whether the value of an If-Match header selects `etag`.
bool matches_etag(std::string_view tags, std::string_view etag);

// Evaluates the x-amz-copy-source-if-* headers. They guard a write, so an invalid date is an error.
S3Status validate_copy_conditions(const S3Request& request, const ObjectAttributes& source);

// Returns false if the request has an If-Range header other than the ETag. A date cannot identify a
// version, since several can have the same second.
bool is_range_applicable(const S3Request& request, const ObjectAttributes& attributes);

}  // namespace dodeca::s3
