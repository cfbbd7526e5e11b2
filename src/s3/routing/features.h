#pragma once

// The request input that selects a feature of S3. An operation must honor it or reject it. S3
// ignores all other input, and clients depend on that.

#include "http/text.h"

namespace dodeca::s3 {

// `name` is lowercase.
bool is_feature_header(std::string_view method, std::string_view name, std::string_view value);
bool is_feature_parameter(std::string_view name);
// Returns whether `parameter` could be a subresource that S3 adds later. If it were ignored,
// `DELETE /BUCKET?SUBRESOURCE` would delete the bucket.
bool has_subresource_form(const QueryParameter& parameter);

}  // namespace dodeca::s3
