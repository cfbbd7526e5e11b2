#include "s3/object_metadata.h"
#include "s3/operations.h"
#include "s3/preconditions.h"

namespace dodeca::s3 {
namespace {

// The data, its parity and a partial row.
std::uint64_t get_upload_window_size(std::uint64_t object_size) {
  return std::min(2 * object_size, kUploadWindowSize);
}

ObjectAttributes make_attributes(const ObjectHasher::Hashes& hashes, Metadata metadata,
                                 WallTime time) {
  if (hashes.checksum) {
    metadata[std::string(hashes.checksum->algorithm->header_name)] = hashes.checksum->value;
  }
  return {encode_hex(hashes.md5), time, std::move(metadata)};
}

// Returns whether the directive is REPLACE.
S3Result<bool> parse_directive(const S3Request& request, std::string_view name) {
  const std::string_view value = request.find_header(name).value_or("COPY");
  if (value == "COPY" || value == "REPLACE") return value == "REPLACE";
  return make_s3_error(kInvalidArgument, "{}={} must be COPY or REPLACE", name, value);
}

// Returns the metadata of the copy, without a checksum.
S3Result<Metadata> derive_copy_metadata(const S3Request& request, const Metadata& source_metadata) {
  const S3Result<bool> replaces_metadata = parse_directive(request, "x-amz-metadata-directive");
  DODECA_RETURN_IF_ERROR(replaces_metadata);
  const S3Result<bool> replaces_tags = parse_directive(request, "x-amz-tagging-directive");
  DODECA_RETURN_IF_ERROR(replaces_tags);
  S3Result<Metadata> metadata = *replaces_metadata ? parse_metadata(request) : Metadata();
  DODECA_RETURN_IF_ERROR(metadata);
  if (*replaces_tags) DODECA_RETURN_IF_ERROR(add_tags(request, *metadata));
  for (const auto& [name, value] : source_metadata) {
    if ((is_descriptive_header(name) && !*replaces_metadata) ||
        (name == kTaggingHeader && !*replaces_tags)) {
      metadata->emplace(name, value);
    }
  }
  return metadata;
}

// The result is null if the copy has no checksum.
S3Result<const ChecksumAlgorithm*> select_copy_checksum(const S3Request& request,
                                                        const Metadata& source_metadata) {
  const std::optional<std::string_view> name = request.find_header("x-amz-checksum-algorithm");
  if (!name) return find_checksum(source_metadata).value_or(Checksum()).algorithm;
  if (const ChecksumAlgorithm* algorithm = find_checksum_by_name(*name)) return algorithm;
  return make_s3_error(kNotImplemented, "x-amz-checksum-algorithm={} is not implemented", *name);
}

S3Status validate_copy(const S3Request& request, const Resource& source,
                       const WriteRecord& record) {
  if (evaluate_preconditions(request, "x-amz-copy-source-", record.version->attributes) !=
      PreconditionResult::kPassed) {
    return make_s3_error(kPreconditionFailed, "an x-amz-copy-source-if-* condition does not hold");
  }
  if (record.get_object_size() > kMaxObjectSize) {
    return make_s3_error(kInvalidRequest, "copy source size={} exceeds max_size={}",
                         record.get_object_size(), kMaxObjectSize);
  }
  if (source.path == request.path && request.find_header("x-amz-metadata-directive") != "REPLACE" &&
      !request.find_header("x-amz-checksum-algorithm") &&
      !request.find_header("x-amz-storage-class")) {
    return make_s3_error(kInvalidRequest,
                         "a copy of key={} to itself requires x-amz-metadata-directive=REPLACE",
                         request.key);
  }
  return {};
}

Task<Status> copy_bytes(ObjectReader& reader, ObjectWriter& writer, ObjectHasher& hasher) {
  while (true) {
    Result<BufferChain> buffers = co_await reader.read_next();
    DODECA_CO_RETURN_IF_ERROR(buffers);
    if (buffers->empty()) co_return {};
    for (Buffer& buffer : *buffers) {
      hasher.update(buffer.get_view());
      DODECA_CO_RETURN_IF_ERROR(co_await writer.append(std::move(buffer)));
    }
  }
}

HttpResponse make_copy_response(const ObjectAttributes& attributes) {
  XmlWriter xml("CopyObjectResult");
  xml.add_element("LastModified", format_xml_date(attributes.modification_time));
  xml.add_element("ETag", quote_etag(attributes.etag));
  if (const std::optional<Checksum> checksum = find_checksum(attributes.metadata)) {
    xml.add_element(fmt::format("Checksum{}", checksum->algorithm->name), checksum->value);
    xml.add_element("ChecksumType", "FULL_OBJECT");
  }
  return xml.finish_response();
}

}  // namespace

OperationTask put_object(OperationContext& context) {
  const S3Request& request = context.request;
  if (!request.http.content_length && !request.http.is_chunked) {
    co_return make_s3_error(kMissingContentLength, "the Content-Length header is required");
  }
  S3Result<Metadata> metadata = parse_metadata(request);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  DODECA_CO_RETURN_IF_ERROR(add_tags(request, *metadata));
  S3Result<Payload> payload =
      Payload::create(request, context.body, context.signatures, kMaxObjectSize);
  DODECA_CO_RETURN_IF_ERROR(payload);
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.reserve_memory(get_upload_window_size(payload->get_max_size())));

  const std::unique_ptr<ObjectWriter> writer =
      context.get_object_client().begin_write(context.get_object_key());
  while (true) {
    S3Result<Buffer> bytes = co_await payload->read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(std::move(*bytes)));
  }
  const ObjectHasher::Hashes& hashes = payload->get_hashes();
  ObjectAttributes attributes =
      make_attributes(hashes, std::move(*metadata), context.runtime.get_wall_time());
  HttpResponse response;
  response.add_header("ETag", quote_etag(attributes.etag));
  if (hashes.checksum) add_checksum_headers(*hashes.checksum, response);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit(std::move(attributes)));
  co_return response;
}

OperationTask copy_object(OperationContext& context) {
  const S3Request& request = context.request;
  if (request.http.content_length.value_or(0) > 0) {
    co_return make_s3_error(kInvalidRequest, "a request with x-amz-copy-source must have no body");
  }
  const S3Result<Resource> source = parse_copy_source(request);
  DODECA_CO_RETURN_IF_ERROR(source);
  const S3Result<BucketId> source_bucket = co_await find_bucket(context.backend, source->bucket);
  DODECA_CO_RETURN_IF_ERROR(source_bucket);
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.reserve_memory(kDownloadWindowSize + kUploadWindowSize));

  ObjectClient& client = context.get_object_client();
  const Result<std::unique_ptr<ObjectReader>> reader =
      co_await client.open_object({*source_bucket, source->key}, ByteRange());
  if (!reader) co_return convert_read_error(reader.error(), source->key);
  const WriteRecord& record = (*reader)->get_record();
  DODECA_CO_RETURN_IF_ERROR(validate_copy(request, *source, record));
  const Metadata& source_metadata = record.version->attributes.metadata;
  S3Result<Metadata> metadata = derive_copy_metadata(request, source_metadata);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  const auto algorithm = select_copy_checksum(request, source_metadata);
  DODECA_CO_RETURN_IF_ERROR(algorithm);

  const std::unique_ptr<ObjectWriter> writer = client.begin_write(context.get_object_key());
  ObjectHasher hasher(*algorithm);
  DODECA_CO_RETURN_IF_ERROR(co_await copy_bytes(**reader, *writer, hasher));
  const ObjectAttributes attributes =
      make_attributes(hasher.finish(), std::move(*metadata), context.runtime.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit(attributes));
  co_return make_copy_response(attributes);
}

}  // namespace dodeca::s3
