#pragma once

// The tags of an object or a bucket.

#include "http/text.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {

using TagSet = std::vector<QueryParameter>;

// Parses a Tagging element.
S3Result<TagSet> parse_tag_set(const XmlElement& tagging);
S3Status validate_tag_set(const TagSet& tags, std::size_t max_count);
HttpResponse make_tag_set_response(const TagSet& tags);

}  // namespace dodeca::s3
