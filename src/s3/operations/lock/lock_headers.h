#pragma once

// The forms of an ObjectLock in requests and responses.

#include "s3/operations/operations.h"

namespace dodeca::s3 {

inline constexpr std::string_view kLockModeHeader = "x-amz-object-lock-mode";
inline constexpr std::string_view kRetainUntilHeader = "x-amz-object-lock-retain-until-date";
inline constexpr std::string_view kLegalHoldHeader = "x-amz-object-lock-legal-hold";

// Returns InvalidRequest unless the bucket of the request has object lock.
Task<S3Status> require_object_lock(OperationContext& context);
// Returns the lock that a request for a new object names.
Task<S3Result<Boxed<ObjectLock>>> parse_lock_headers(OperationContext& context);
// Adds the headers that the principal may read.
void add_lock_headers(OperationContext& context, const ObjectAttributes& attributes,
                      HttpResponse& response);

std::optional<RetentionMode> parse_retention_mode(std::string_view text);
std::string_view format_retention_mode(RetentionMode mode);
// The date must be after `now`. Errors call it `name`.
S3Result<WallTime> parse_retention_date(std::string_view name, std::string_view text, WallTime now);
std::optional<bool> parse_legal_hold(std::string_view text);
inline std::string_view format_legal_hold(bool has_hold) { return has_hold ? "ON" : "OFF"; }

}  // namespace dodeca::s3
