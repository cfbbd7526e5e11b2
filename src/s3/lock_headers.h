#pragma once

// The text forms of an ObjectLock, and the headers that carry them.

#include "http/dates.h"
#include "s3/object_metadata.h"
#include "s3/operations.h"

namespace dodeca::s3 {

std::optional<RetentionMode> parse_retention_mode(std::string_view text);
// Requires: `mode` is not kNone.
std::string_view format_retention_mode(RetentionMode mode);
std::optional<bool> parse_legal_hold(std::string_view text);
std::string_view format_legal_hold(bool is_on);
// Returns ObjectLock::retain_until_ms for a future date. `name` is that of the header or element.
S3Result<std::int64_t> parse_retention_date(std::string_view name, std::string_view text,
                                            WallTime now);
std::string format_retention_date(const ObjectLock& lock);

bool requests_governance_bypass(const S3Request& request);
bool has_lock_headers(const S3Request& request);
// Returns InvalidRequest unless the bucket has object lock.
Task<S3Status> check_bucket_has_lock(OperationContext& context);
// Stores the lock that the request's headers state for a new version, if any.
Task<S3Status> add_requested_lock(OperationContext& context, Metadata& metadata);
void add_lock_headers(const ObjectLock& lock, HttpResponse& response);

}  // namespace dodeca::s3
