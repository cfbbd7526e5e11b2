#include "s3/request/tag_set.h"

#include <algorithm>
#include <map>

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxTagKeyLength = 128;
constexpr std::size_t kMaxTagValueLength = 256;

bool is_valid_tag_text(std::string_view text, std::size_t max_length) {
  return is_valid_header_value(text) && count_code_points(text).value_or(SIZE_MAX) <= max_length;
}

}  // namespace

S3Result<TagSet> parse_tag_set(const XmlElement& tagging) {
  if (tagging.children.size() != 1 || tagging.children[0].name != "TagSet") {
    return make_s3_error(kMalformedXml, "Tagging must contain one TagSet");
  }
  TagSet tags;
  for (const XmlElement& tag : tagging.children[0].children) {
    std::map<std::string, std::string> fields;
    for (const XmlElement& field : tag.children) fields[field.name] = field.text;
    if (tag.name != "Tag" || tag.children.size() != 2 || !fields.contains("Key") ||
        !fields.contains("Value")) {
      return make_s3_error(kMalformedXml, "element={} must be a Tag with a Key and a Value",
                           tag.name);
    }
    tags.push_back({fields["Key"], fields["Value"]});
  }
  return tags;
}

S3Status validate_tag_set(const TagSet& tags, std::size_t max_count) {
  if (tags.size() > max_count) {
    return make_s3_error(kInvalidTag, "tag_count={} exceeds max_count={}", tags.size(), max_count);
  }
  for (const auto& [name, value] : tags) {
    if (name.empty() || !is_valid_tag_text(name, kMaxTagKeyLength) ||
        !is_valid_tag_text(value, kMaxTagValueLength) ||
        std::ranges::count(tags, name, &QueryParameter::name) > 1) {
      return add_elements(
          make_s3_error(kInvalidTag,
                        "tag={} must have a unique key of 1 to {} characters and a value of at "
                        "most {}, in UTF-8 without control characters",
                        name, kMaxTagKeyLength, kMaxTagValueLength),
          {{"TagKey", name}, {"TagValue", value}});
    }
  }
  return {};
}

HttpResponse make_tag_set_response(const TagSet& tags) {
  XmlWriter xml("Tagging");
  xml.open_element("TagSet");
  for (const auto& [name, value] : tags) {
    xml.open_element("Tag");
    xml.add_element("Key", name);
    xml.add_element("Value", value);
    xml.close_element();
  }
  return xml.finish_response();
}

}  // namespace dodeca::s3
