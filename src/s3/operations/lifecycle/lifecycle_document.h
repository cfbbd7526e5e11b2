#pragma once

// The LifecycleConfiguration element.

#include "bucket/lifecycle.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {

inline constexpr std::string_view kLifecycleRootName = "LifecycleConfiguration";
inline constexpr std::size_t kMaxLifecycleRuleCount = 1000;

S3Result<std::vector<LifecycleRule>> parse_lifecycle_rules(const XmlElement& root);
HttpResponse format_lifecycle_rules(const std::vector<LifecycleRule>& rules);

}  // namespace dodeca::s3
