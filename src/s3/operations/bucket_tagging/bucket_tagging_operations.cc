#include "s3/operations/bucket_tagging/bucket_tagging_operations.h"

#include "s3/operations/section_operations.h"
#include "s3/request/tag_set.h"

namespace dodeca::s3 {
namespace {

constexpr S3ErrorCode kNoSuchTagSet{404, "NoSuchTagSet"};
constexpr std::size_t kMaxTagCount = 50;

struct TaggingSection {
  using Value = TagSet;
  static constexpr std::string_view kName = "tagging";
  static constexpr std::size_t kMaxSize = 80 << 10;  // Every valid set fits.
};

}  // namespace

OperationTask get_bucket_tagging(OperationContext& context) {
  const auto tags = co_await read_section<TaggingSection>(context, kNoSuchTagSet);
  DODECA_CO_RETURN_IF_ERROR(tags);
  co_return make_tag_set_response(**tags);
}

OperationTask put_bucket_tagging(OperationContext& context) {
  const auto tagging = co_await context.read_xml_body("Tagging");
  DODECA_CO_RETURN_IF_ERROR(tagging);
  S3Result<TagSet> tags = parse_tag_set(tagging->value_or(XmlElement()));
  DODECA_CO_RETURN_IF_ERROR(tags);
  DODECA_CO_RETURN_IF_ERROR(validate_tag_set(*tags, kMaxTagCount));
  for (const auto& [name, value] : *tags) {
    if (!name.starts_with("aws:")) continue;
    co_return add_elements(make_s3_error(kInvalidTag, "tag={} has the reserved prefix aws:", name),
                           {{"TagKey", name}});
  }
  if (tags->empty()) co_return co_await delete_section<TaggingSection>(context);
  co_return co_await store_section<TaggingSection>(context, std::move(*tags), 204);
}

OperationTask delete_bucket_tagging(OperationContext& context) {
  return delete_section<TaggingSection>(context);
}

}  // namespace dodeca::s3
