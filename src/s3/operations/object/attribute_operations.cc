#include <set>

#include "http/dates.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/object/object_operations.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kAttributesHeader = "x-amz-object-attributes";
constexpr std::uint64_t kMaxListedPartCount = 1000;
constexpr std::array<std::string_view, 5> kAttributeNames = {"Checksum", "ETag", "ObjectParts",
                                                             "ObjectSize", "StorageClass"};

S3Result<std::set<std::string_view>> parse_attribute_names(const S3Request& request) {
  std::set<std::string_view> names;
  std::string_view text = request.find_header(kAttributesHeader).value_or("");
  if (text.empty())
    return make_s3_error(kInvalidRequest, "the header {} is required", kAttributesHeader);
  while (!text.empty()) {
    const std::string_view name = trim_whitespace(take_token(text, ','));
    if (std::ranges::count(kAttributeNames, name) == 0)
      return make_argument_error(kAttributesHeader, name, "is not an attribute");
    names.insert(name);
  }
  return names;
}

S3Result<std::uint64_t> parse_count_header(const S3Request& request, std::string_view name,
                                           std::uint64_t default_value) {
  const std::optional<std::string_view> text = request.find_header(name);
  if (!text) return default_value;
  if (const std::optional<std::uint64_t> value = parse_unsigned(*text)) return *value;
  return make_argument_error(name, *text, "must be a non-negative integer");
}

S3Status add_parts(const S3Request& request, const WriteRecord& record, std::uint64_t part_count,
                   XmlWriter& xml) {
  const S3Result<std::uint64_t> marker = parse_count_header(request, "x-amz-part-number-marker", 0);
  DODECA_RETURN_IF_ERROR(marker);
  const S3Result<std::uint64_t> max_count =
      parse_count_header(request, "x-amz-max-parts", kMaxListedPartCount);
  DODECA_RETURN_IF_ERROR(max_count);
  const std::uint64_t first_index = std::min(*marker, part_count);
  const std::uint64_t end_index =
      std::min(first_index + std::min(*max_count, kMaxListedPartCount), part_count);
  xml.open_element("ObjectParts");
  xml.add_element("PartsCount", std::to_string(part_count));
  xml.add_element("PartNumberMarker", std::to_string(*marker));
  xml.add_element("NextPartNumberMarker", std::to_string(end_index));
  xml.add_element("MaxParts", std::to_string(std::min(*max_count, kMaxListedPartCount)));
  xml.add_element("IsTruncated", end_index < part_count ? "true" : "false");
  for (std::uint64_t index = first_index; index < end_index; ++index) {
    const S3Result<ByteRange> range = find_part_range(record, index + 1);
    DODECA_RETURN_IF_ERROR(range);
    xml.open_element("Part");
    xml.add_element("PartNumber", std::to_string(index + 1));
    xml.add_element("Size", std::to_string(range->length));
    xml.close_element();
  }
  xml.close_element();
  return {};
}

}  // namespace

OperationTask get_object_attributes(OperationContext& context) {
  const S3Result<std::set<std::string_view>> names = parse_attribute_names(context.request);
  DODECA_CO_RETURN_IF_ERROR(names);
  const S3Result<WriteRecord> record = co_await read_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  const ObjectAttributes& attributes = record->version->attributes;
  XmlWriter xml("GetObjectAttributesResponse");
  if (names->contains("ETag")) xml.add_element("ETag", attributes.etag);
  if (const auto checksum = find_checksum(attributes.metadata);
      checksum && names->contains("Checksum")) {
    const std::string name = fmt::format("Checksum{}", checksum->algorithm->name);
    xml.open_element("Checksum");
    // Only here, S3 omits the part count of a composite checksum.
    xml.add_element(name, checksum->value.substr(0, checksum->value.find('-')));
    xml.add_element("ChecksumType", checksum->get_type());
    xml.close_element();
  }
  if (const auto part_count = get_part_count(*record); part_count && names->contains("ObjectParts"))
    DODECA_CO_RETURN_IF_ERROR(add_parts(context.request, *record, *part_count, xml));
  if (names->contains("StorageClass")) xml.add_element("StorageClass", "STANDARD");
  if (names->contains("ObjectSize"))
    xml.add_element("ObjectSize", std::to_string(record->get_object_size()));
  HttpResponse response = xml.finish_response();
  response.add_header("Last-Modified",
                      format_http_date(truncate_to_seconds(attributes.modification_time)));
  add_version_header(context, *record->version, response);
  co_return response;
}

}  // namespace dodeca::s3
