#include "s3/operations/multipart/multipart_operations.h"

#include "http/dates.h"
#include "s3/abandonment/keep_alive.h"
#include "s3/authorization/request_conditions.h"
#include "s3/checksum/checksum_headers.h"
#include "s3/operations/lock/lock_headers.h"
#include "s3/operations/multipart/completion.h"
#include "s3/operations/multipart/multipart_checksum.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/write_conditions.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMaxListedPartCount = 1000;
// For a part's versions from 8 owners, and for the 12 copies of the object's record.
constexpr std::uint64_t kReservedSizePerPart = 2048;
// A Part has a number, an ETag and, with some clients, an element for each checksum algorithm.
constexpr XmlBodyOptions kCompletionBody{.max_size = 4 << 20,
                                         .max_element_count = 1 + 8 * kMaxPartNumber,
                                         .payload = {.ignores_checksum_headers = true}};

XmlWriter begin_response(std::string_view root_name, const S3Request& request) {
  XmlWriter xml(root_name);
  xml.add_element("Bucket", request.bucket);
  xml.add_optional_element("Key", request.key);
  return xml;
}

// Returns at least `min_count` parts after `marker`, or all of them.
Task<Result<OpenUpload>> read_part_page(OperationContext& context, ObjectKey upload_key,
                                        std::uint32_t marker, std::uint32_t min_count) {
  // Consecutive part numbers need no second, wider range.
  for (PartRange range{marker + 1, std::min(marker + min_count, kMaxPartNumber)};;
       range.last = kMaxPartNumber) {
    Result<OpenUpload> upload =
        co_await read_open_upload(context.get_object_client(), upload_key, range);
    if (!upload || upload->parts.size() >= min_count || range.last == kMaxPartNumber) {
      co_return upload;
    }
  }
}

void add_part_element(const PartVersion& part, XmlWriter& xml) {
  xml.open_element("Part");
  xml.add_element("PartNumber", std::to_string(part.number));
  xml.add_element("LastModified", format_xml_date(part.attributes.modification_time));
  xml.add_element("ETag", quote_etag(part.attributes.etag));
  xml.add_element("Size", std::to_string(part.get_size()));
  add_checksum_element(part.attributes.metadata, /*has_type=*/false, xml);
  xml.close_element();
}

Task<S3Result<CompletionRequest>> read_completion(OperationContext& context) {
  const S3Result<std::optional<XmlElement>> body =
      co_await context.read_xml_body("CompleteMultipartUpload", kCompletionBody);
  DODECA_CO_RETURN_IF_ERROR(body);
  if (!*body) co_return make_s3_error(kMalformedXml, "the body must list the parts");
  co_return parse_completion(context.request, **body);
}

OperationTask run_completion(OperationContext& context, const ObjectKey& upload_key,
                             const CompletionRequest& completion) {
  const S3Request& request = context.request;
  // A repeated completion succeeds without the assembler, and so regardless of the quota.
  const S3Status quota_status = co_await context.quota.reserve_completion(context.get_object_key());
  const PartRange range{completion.parts.front().number, completion.parts.back().number};
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.reserve_memory((range.last - range.first + 1) * kReservedSizePerPart));

  WriteConditions conditions(context);
  std::optional<S3Error> rejection;
  const auto assembler = [&](const OpenUpload& upload) {
    return quota_status
        .and_then(
            [&] { return assemble_object(completion, upload, context.runtime.get_wall_time()); })
        .map_error([&](const S3Error& error) {
          rejection = error;
          return Error{ErrorCode::kInvalidArgument, error.message};
        });
  };
  const Result<AssembledObject> object =
      co_await complete_upload(context.get_object_client(), upload_key, range, assembler,
                               conditions.make_condition(), &context.requester);
  if (has_error_code(object, ErrorCode::kConditionFailed))
    co_return conditions.convert_error(object.error());
  if (rejection && has_error_code(object, ErrorCode::kInvalidArgument))
    co_return S3Failure(*rejection);
  if (!object) co_return convert_upload_error(object.error(), request);
  // If the upload was closed already, `assembler` has not seen this request.
  DODECA_CO_RETURN_IF_ERROR(verify_completed_object(completion, *object));

  const ObjectAttributes& attributes = object->attributes;
  XmlWriter xml = begin_response("CompleteMultipartUploadResult", request);
  xml.add_element("Location", encode_uri_path(request.get_uri_path()));
  xml.add_element("ETag", quote_etag(attributes.etag));
  add_checksum_element(attributes.metadata, /*has_type=*/true, xml);
  HttpResponse response = xml.finish_response();
  response.add_header("ETag", quote_etag(attributes.etag));
  add_written_version_header(*object->extension, response);
  co_return response;
}

}  // namespace

OperationTask create_multipart_upload(OperationContext& context) {
  const S3Request& request = context.request;
  S3Result<Metadata> metadata = parse_metadata(request);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  DODECA_CO_RETURN_IF_ERROR(add_tags(request, *metadata));
  const S3Result<UploadChecksum> checksum = parse_upload_checksum(request);
  DODECA_CO_RETURN_IF_ERROR(checksum);
  store_upload_checksum(*checksum, *metadata);
  store_upload_conditions(request, *metadata);
  S3Result<Boxed<ObjectLock>> lock = co_await parse_lock_headers(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  // The client need not send the parts of an object that does not fit.
  DODECA_CO_RETURN_IF_ERROR(co_await context.quota.reserve_write(context.get_object_key(), 0));
  context.quota.cancel();
  const Result<UploadId> upload_id = co_await context.get_object_client().create_upload(
      context.get_object_key(), {.modification_time = context.runtime.get_wall_time(),
                                 .metadata = std::move(*metadata),
                                 .lock = std::move(*lock)});
  DODECA_CO_RETURN_IF_ERROR(upload_id);

  XmlWriter xml = begin_response("InitiateMultipartUploadResult", request);
  xml.add_element("UploadId", format_upload_id(*upload_id));
  HttpResponse response = xml.finish_response();
  if (checksum->algorithm != nullptr) {
    response.add_header(kAlgorithmHeader, checksum->algorithm->name);
    response.add_header("x-amz-checksum-type", checksum->type);
  }
  co_return response;
}

OperationTask complete_multipart_upload(OperationContext& context) {
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  const S3Result<CompletionRequest> completion = co_await read_completion(context);
  DODECA_CO_RETURN_IF_ERROR(completion);
  co_return co_await run_with_keep_alive(
      context, run_completion(context, *upload_key, *completion),
      VersionHeaderOptions{VersionHeaderOptions::Write::kOrdered, upload_key->upload_id});
}

OperationTask abort_multipart_upload(OperationContext& context) {
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  const Status status =
      co_await abort_upload(context.get_object_client(), *upload_key, &context.requester);
  if (!status) co_return convert_upload_error(status.error(), context.request);
  co_return HttpResponse(204);
}

OperationTask list_parts(OperationContext& context) {
  const S3Request& request = context.request;
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  const S3Result<std::uint64_t> marker = parse_count_parameter(request, "part-number-marker", 0);
  DODECA_CO_RETURN_IF_ERROR(marker);
  const S3Result<std::uint64_t> requested_count =
      parse_count_parameter(request, "max-parts", kMaxListedPartCount);
  DODECA_CO_RETURN_IF_ERROR(requested_count);
  const std::uint32_t max_count = std::min(*requested_count, kMaxListedPartCount);
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.reserve_memory(kMaxListedPartCount * kReservedSizePerPart));
  Result<OpenUpload> upload = co_await read_part_page(
      context, *upload_key, std::min<std::uint64_t>(*marker, kMaxPartNumber), max_count + 1);
  if (!upload) co_return convert_upload_error(upload.error(), request);
  const Status status = co_await check_upload_incomplete(context.get_object_client(), *upload_key);
  if (!status) co_return convert_upload_error(status.error(), request);
  const bool is_truncated = upload->parts.size() > max_count;
  if (is_truncated) upload->parts.resize(max_count);

  XmlWriter xml = begin_response("ListPartsResult", request);
  xml.add_element("UploadId", format_upload_id(upload_key->upload_id));
  add_owner_element(xml, "Initiator");
  add_owner_element(xml);
  xml.add_element("StorageClass", "STANDARD");
  xml.add_element("PartNumberMarker", std::to_string(*marker));
  if (is_truncated) {
    xml.add_element("NextPartNumberMarker",
                    std::to_string(upload->parts.empty() ? *marker : upload->parts.back().number));
  }
  xml.add_element("MaxParts", std::to_string(max_count));
  xml.add_element("IsTruncated", is_truncated ? "true" : "false");
  if (const auto [algorithm, type] = take_upload_checksum(upload->attributes.metadata);
      algorithm != nullptr) {
    xml.add_element("ChecksumAlgorithm", algorithm->name);
    xml.add_element("ChecksumType", type);
  }
  for (const PartVersion& part : upload->parts) add_part_element(part, xml);
  co_return xml.finish_response();
}

}  // namespace dodeca::s3
