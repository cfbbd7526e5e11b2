#include "s3/operations/multipart/completion.h"

#include <fmt/format.h>

#include <set>

#include "s3/checksum/checksum_headers.h"
#include "s3/operations/multipart/multipart_checksum.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kPartListDigestSize = 8;

S3Result<RequestedPart> parse_part(const XmlElement& element) {
  RequestedPart part;
  std::optional<std::uint64_t> number;
  bool has_etag = false;
  for (const XmlElement& field : element.children) {
    std::string_view name = field.name;
    const std::string_view text = trim_whitespace(field.text);
    if (name == "PartNumber") {
      number = parse_unsigned(text);
    } else if (name == "ETag") {
      part.etag = unquote_etag(text);
      has_etag = true;
    } else if (!consume_prefix(name, "Checksum")) {
      return make_s3_error(kMalformedXml, "a Part has the unknown element={}", field.name);
    } else if (!text.empty()) {
      const ChecksumAlgorithm* algorithm = find_checksum_by_name(name);
      if (algorithm == nullptr) {
        return make_s3_error(kNotImplemented, "element={} is not implemented", field.name);
      }
      part.checksums.push_back({algorithm, std::string(text)});
    }
  }
  if (element.name != "Part" || !number || !has_etag) {
    return make_s3_error(kMalformedXml, "element={} must be a Part with a PartNumber and an ETag",
                         element.name);
  }
  if (*number == 0 || *number > kMaxPartNumber) {
    return add_elements(
        make_s3_error(kInvalidPart, "PartNumber={} must be in [1, {}]", *number, kMaxPartNumber),
        {{"PartNumber", *number}, {"ETag", part.etag}});
  }
  part.number = *number;
  return part;
}

S3Status parse_object_headers(const S3Request& request, CompletionRequest& completion) {
  S3Result<Checksum> checksum = parse_stated_checksum(request);
  DODECA_RETURN_IF_ERROR(checksum);
  if (checksum->algorithm != nullptr) completion.checksum = std::move(*checksum);
  completion.checksum_type = request.find_header("x-amz-checksum-type");
  if (const std::optional<std::string_view> text = request.find_header("x-amz-mp-object-size")) {
    completion.object_size = parse_unsigned(*text);
    if (!completion.object_size) {
      return make_s3_error(kInvalidRequest, "x-amz-mp-object-size={} must be an integer", *text);
    }
  }
  return {};
}

// The result is empty if the part has no checksum of `algorithm`.
std::string_view get_stored_checksum(const PartVersion& part, const ChecksumAlgorithm& algorithm) {
  const auto entry = part.attributes.metadata.find(std::string(algorithm.header_name));
  return entry == part.attributes.metadata.end() ? std::string_view() : entry->second;
}

S3Result<std::vector<const PartVersion*>> select_parts(const CompletionRequest& request,
                                                       const OpenUpload& upload) {
  std::vector<const PartVersion*> parts;
  for (const RequestedPart& requested : request.parts) {
    const auto part =
        std::ranges::lower_bound(upload.parts, requested.number, {}, &PartVersion::number);
    if (part == upload.parts.end() || part->number != requested.number ||
        part->attributes.etag != requested.etag) {
      return add_elements(
          make_s3_error(kInvalidPart, "the upload has no part with PartNumber={} and ETag={}",
                        requested.number, requested.etag),
          {{"UploadId", request.upload_id},
           {"PartNumber", requested.number},
           {"ETag", requested.etag}});
    }
    for (const auto& [algorithm, value] : requested.checksums) {
      if (get_stored_checksum(*part, *algorithm) == value) continue;
      return add_elements(make_s3_error(kInvalidPart, "PartNumber={} does not have Checksum{}={}",
                                        requested.number, algorithm->name, value),
                          {{"UploadId", request.upload_id},
                           {"PartNumber", requested.number},
                           {"ETag", requested.etag}});
    }
    parts.push_back(&*part);
  }
  for (const PartVersion* part : std::span(parts).first(parts.size() - 1)) {
    if (part->get_size() >= kMinPartSize) continue;
    return add_elements(
        make_s3_error(kEntityTooSmall, "PartNumber={} has size={}, below min_size={}", part->number,
                      part->get_size(), kMinPartSize),
        {{"ProposedSize", part->get_size()},
         {"MinSizeAllowed", kMinPartSize},
         {"PartNumber", part->number},
         {"ETag", part->attributes.etag}});
  }
  return parts;
}

// If the upload has no algorithm, a stated CRC of the object is still verified and kept.
S3Result<UploadChecksum> select_checksum(const CompletionRequest& request,
                                         UploadChecksum selection) {
  if (request.checksum && selection.algorithm == nullptr) {
    const ChecksumAlgorithm* algorithm = request.checksum->algorithm;
    const bool is_composite = algorithm->digest || request.checksum_type == kCompositeType ||
                              request.checksum->get_type() == kCompositeType;
    selection = {algorithm, is_composite ? kCompositeType : kFullObjectType};
  }
  if (request.checksum) {
    DODECA_RETURN_IF_ERROR(
        validate_upload_algorithm(request.checksum->algorithm, *selection.algorithm));
  }
  if (selection.algorithm != nullptr &&
      request.checksum_type.value_or(selection.type) != selection.type) {
    return make_s3_error(kBadDigest, "x-amz-checksum-type={} differs from the upload's type={}",
                         *request.checksum_type, selection.type);
  }
  return selection;
}

// A client may omit the part count of a composite checksum.
bool matches_checksum(const Checksum& stated, const Checksum& computed) {
  const std::string& value = computed.value;
  return stated.algorithm == computed.algorithm &&
         (stated.value == value || stated.value == value.substr(0, value.find('-')));
}

S3Status add_checksum(const CompletionRequest& request,
                      const std::vector<const PartVersion*>& parts, Metadata& metadata) {
  const S3Result<UploadChecksum> selection =
      select_checksum(request, take_upload_checksum(metadata));
  DODECA_RETURN_IF_ERROR(selection);
  if (selection->algorithm == nullptr) return {};
  const ChecksumAlgorithm& algorithm = *selection->algorithm;
  std::vector<PartChecksum> part_checksums;
  for (const PartVersion* part : parts) {
    std::string bytes = decode_base64(get_stored_checksum(*part, algorithm)).value_or("");
    if (bytes.empty()) {
      return make_s3_error(kInvalidRequest, "PartNumber={} has no checksum of algorithm={}",
                           part->number, algorithm.name);
    }
    part_checksums.push_back({std::move(bytes), part->get_size()});
  }
  const Checksum checksum = combine_checksums(*selection, part_checksums);
  if (request.checksum && !matches_checksum(*request.checksum, checksum)) {
    return make_s3_error(kBadDigest, "{}={} differs from the computed value={}",
                         algorithm.header_name, request.checksum->value, checksum.value);
  }
  store_checksum(checksum, metadata);
  return {};
}

std::string compute_object_etag(const CompletionRequest& request) {
  Digest md5(DigestAlgorithm::kMd5);
  for (const RequestedPart& part : request.parts) md5.update(decode_hex(part.etag).value_or(""));
  return fmt::format("{}-{}", encode_hex(md5.finish()), request.parts.size());
}

std::uint64_t get_object_size(const AssembledObject& object) {
  return WriteRecord{.blobs = object.blobs}.get_object_size();
}

std::string compute_part_list_digest(const std::vector<RequestedPart>& parts) {
  Digest md5(DigestAlgorithm::kMd5);
  for (const auto& [number, etag, checksums] : parts) {
    md5.update(fmt::format("{} {} {}:{}", number, checksums.size(), etag.size(), etag));
    for (const auto& [algorithm, value] : checksums)
      md5.update(fmt::format("{} {}:{}", algorithm->name, value.size(), value));
  }
  return encode_hex(md5.finish().substr(0, kPartListDigestSize));
}

// Covers the list as requested, without its checksums, and with those of all stored `parts`.
std::string format_part_list_digests(std::vector<RequestedPart> list,
                                     const std::vector<const PartVersion*>& parts) {
  std::set<std::string> digests{compute_part_list_digest(list)};
  for (RequestedPart& part : list) part.checksums.clear();
  digests.insert(compute_part_list_digest(list));
  for (std::size_t index = 0; index < list.size(); ++index) {
    if (std::optional<Checksum> checksum = find_checksum(parts[index]->attributes.metadata))
      list[index].checksums.push_back(std::move(*checksum));
  }
  digests.insert(compute_part_list_digest(list));
  return fmt::format("{}", fmt::join(digests, " "));
}

// Returns the name of a statement of `request` that does not hold for `object`.
std::optional<std::string_view> find_mismatch(const CompletionRequest& request,
                                              const AssembledObject& object) {
  const Metadata& metadata = object.attributes.metadata;
  // Release 0.2 stores no digests.
  const auto digests = metadata.find(kPartListField);
  if (object.attributes.etag != compute_object_etag(request) ||
      (digests != metadata.end() &&
       digests->second.find(compute_part_list_digest(request.parts)) == std::string::npos)) {
    return "part list";
  }
  if (request.object_size && *request.object_size != get_object_size(object))
    return "x-amz-mp-object-size";
  const std::optional<Checksum> checksum = find_checksum(metadata);
  if (request.checksum && !(checksum && matches_checksum(*request.checksum, *checksum)))
    return request.checksum->algorithm->header_name;
  if (checksum && request.checksum_type && *request.checksum_type != checksum->get_type())
    return "x-amz-checksum-type";
  return std::nullopt;
}

}  // namespace

S3Result<CompletionRequest> parse_completion(const S3Request& request, const XmlElement& body) {
  CompletionRequest completion{.upload_id = request.find_parameter("uploadId").value_or("")};
  for (const XmlElement& element : body.children) {
    S3Result<RequestedPart> part = parse_part(element);
    DODECA_RETURN_IF_ERROR(part);
    if (!completion.parts.empty() && part->number <= completion.parts.back().number) {
      return add_elements(
          make_s3_error(kInvalidPartOrder, "PartNumber={} must not follow PartNumber={}",
                        part->number, completion.parts.back().number),
          {{"UploadId", completion.upload_id}});
    }
    completion.parts.push_back(std::move(*part));
  }
  if (completion.parts.empty()) return make_s3_error(kMalformedXml, "the body must list a Part");
  DODECA_RETURN_IF_ERROR(parse_object_headers(request, completion));
  return completion;
}

S3Result<AssembledObject> assemble_object(const CompletionRequest& request,
                                          const OpenUpload& upload, WallTime time) {
  const S3Result<std::vector<const PartVersion*>> parts = select_parts(request, upload);
  DODECA_RETURN_IF_ERROR(parts);
  AssembledObject object{.attributes = {.modification_time = time,
                                        .metadata = upload.attributes.metadata,
                                        .lock = upload.attributes.lock}};
  for (const PartVersion* part : *parts) {
    if (part->blob) object.blobs.push_back(*part->blob);
  }
  const std::uint64_t size = get_object_size(object);
  if (request.object_size.value_or(size) != size) {
    return make_s3_error(kInvalidRequest, "x-amz-mp-object-size={} differs from the parts' size={}",
                         *request.object_size, size);
  }
  object.attributes.etag = compute_object_etag(request);
  DODECA_RETURN_IF_ERROR(add_checksum(request, *parts, object.attributes.metadata));
  object.attributes.metadata[kPartListField] = format_part_list_digests(request.parts, *parts);
  return object;
}

S3Status verify_completed_object(const CompletionRequest& request, const AssembledObject& object) {
  const std::optional<std::string_view> mismatch = find_mismatch(request, object);
  if (!mismatch) return {};
  return add_elements(
      make_s3_error(kNoSuchUpload, "uploadId={} was completed with another {}, as ETag={}",
                    request.upload_id, *mismatch, object.attributes.etag),
      {{"UploadId", request.upload_id}});
}

}  // namespace dodeca::s3
