#include "s3/request/object_metadata.h"

#include <algorithm>

#include "s3/request/tag_set.h"
#include "s3/transfer/aws_chunked.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxUserMetadataSize = 2048;
constexpr std::size_t kMaxMetadataSize = 8192;
constexpr std::size_t kMaxTagCount = 10;

}  // namespace

bool is_descriptive_header(std::string_view name) {
  return name.starts_with(kUserMetadataPrefix) ||
         std::ranges::find(kContentHeaders, name) != kContentHeaders.end();
}

bool is_private_acl(std::string_view acl) {
  const std::string name = convert_to_lowercase(acl);
  return name == "private" || name == "bucket-owner-full-control" || name == "bucket-owner-read";
}

void set_acl(std::string_view acl, Metadata& metadata) {
  metadata.erase(kAclHeader);
  if (!is_private_acl(acl)) metadata[kAclHeader] = convert_to_lowercase(acl);
}

std::string_view get_acl(const Metadata& metadata) {
  const auto entry = metadata.find(kAclHeader);
  return entry == metadata.end() ? "private" : std::string_view(entry->second);
}

S3Result<Metadata> parse_metadata(const S3Request& request) {
  Metadata metadata;
  if (const auto acl = request.find_header(kAclHeader)) set_acl(*acl, metadata);
  std::size_t user_size = 0;
  std::size_t total_size = 0;
  for (const auto& [name, value] : request.get_headers()) {
    if (!is_descriptive_header(name)) continue;
    std::string stored_value(value);
    if (name == "content-encoding") stored_value = remove_aws_chunked(value).value_or(stored_value);
    if (name.starts_with(kUserMetadataPrefix)) {
      user_size += name.size() - kUserMetadataPrefix.size() + value.size();
    } else if (stored_value.empty()) {
      continue;
    }
    total_size += name.size() + value.size();
    metadata.emplace(name, std::move(stored_value));
  }
  const bool is_user_part_too_large = user_size > kMaxUserMetadataSize;
  if (is_user_part_too_large || total_size > kMaxMetadataSize) {
    return add_elements(
        make_s3_error(kMetadataTooLarge,
                      "user metadata size={} must be at most {}, and size={} with the content "
                      "headers at most {}",
                      user_size, kMaxUserMetadataSize, total_size, kMaxMetadataSize),
        {{"Size", is_user_part_too_large ? user_size : total_size},
         {"MaxSizeAllowed", is_user_part_too_large ? kMaxUserMetadataSize : kMaxMetadataSize}});
  }
  return metadata;
}

S3Status add_tags(const S3Request& request, Metadata& metadata) {
  return set_tags(request.find_header(kTaggingHeader).value_or(""), metadata);
}

S3Status set_tags(std::string_view text, Metadata& metadata) {
  const std::optional<TagSet> tags = parse_query(text);
  if (!tags) return make_s3_error(kInvalidTag, "the tags must be a URL-encoded query");
  DODECA_RETURN_IF_ERROR(validate_tag_set(*tags, kMaxTagCount));
  metadata.erase(kTaggingHeader);
  if (!tags->empty()) metadata[kTaggingHeader] = text;
  return {};
}

S3Result<std::string> encode_tag_set(const XmlElement& tagging) {
  const S3Result<TagSet> tags = parse_tag_set(tagging);
  DODECA_RETURN_IF_ERROR(tags);
  std::string text;
  for (const auto& [name, value] : *tags) {
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", encode_uri_component(name),
                        encode_uri_component(value));
  }
  return text;
}

std::vector<QueryParameter> get_tags(const Metadata& metadata) {
  const auto entry = metadata.find(kTaggingHeader);
  if (entry == metadata.end()) return {};
  std::vector<QueryParameter> tags =
      parse_query(entry->second).value_or(std::vector<QueryParameter>());
  std::ranges::sort(tags);
  return tags;
}

std::optional<Checksum> find_checksum(const Metadata& metadata) {
  for (const auto& [name, value] : metadata) {
    if (const ChecksumAlgorithm* algorithm = find_checksum_by_header(name)) {
      return Checksum{algorithm, value};
    }
  }
  return std::nullopt;
}

void store_checksum(const Checksum& checksum, Metadata& metadata) {
  metadata[std::string(checksum.algorithm->header_name)] = checksum.value;
}

ObjectAttributes make_attributes(const ObjectHasher::Hashes& hashes, Metadata metadata,
                                 WallTime time) {
  if (hashes.checksum) store_checksum(*hashes.checksum, metadata);
  return {encode_hex(hashes.md5), time, std::move(metadata)};
}

void add_checksum_headers(const Checksum& checksum, HttpResponse& response) {
  response.add_header(checksum.algorithm->header_name, checksum.value);
  response.add_header("x-amz-checksum-type", checksum.get_type());
}

void add_checksum_element(const Metadata& metadata, bool has_type, XmlWriter& xml) {
  const std::optional<Checksum> checksum = find_checksum(metadata);
  if (!checksum) return;
  xml.add_element(fmt::format("Checksum{}", checksum->algorithm->name), checksum->value);
  if (has_type) xml.add_element("ChecksumType", checksum->get_type());
}

std::string quote_etag(std::string_view etag) { return fmt::format("\"{}\"", etag); }

std::string_view unquote_etag(std::string_view text) {
  const bool is_quoted = text.size() >= 2 && text.front() == '"' && text.back() == '"';
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

}  // namespace dodeca::s3
