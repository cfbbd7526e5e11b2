#pragma once

#include <span>

#include "s3/request/s3_error.h"

namespace dodeca::s3 {

// Returns the bucket that the Host header names as BUCKET.DOMAIN, or the empty string for a
// path-style request. A name with a dot that is outside `domains` is an error: its first label
// could be a bucket, and then the first segment of the path would be misread as one.
S3Result<std::string> parse_host_bucket(std::string_view host,
                                        std::span<const std::string> domains);

// Accepts lowercase letters, digits, '-', '_' and inner dots.
bool is_valid_host_name(std::string_view name);

}  // namespace dodeca::s3
