#include "s3/operations/multipart/multipart_request.h"

#include "object/multipart/multipart.h"
#include "s3/operations/multipart/multipart_checksum.h"

namespace dodeca::s3 {
namespace {

ByteRange find_part_of_head(const WriteRecord& record, std::size_t index) {
  if (!get_part_count(record)) return {0, record.get_object_size()};
  std::uint64_t offset = 0;
  for (const PartRun& run : record.blobs.front().manifest->part_runs) {
    if (index < run.part_count) return {offset + index * run.part_size, run.part_size};
    offset += run.part_count * run.part_size;
    index -= run.part_count;
  }
  return {.length = 0};
}

}  // namespace
namespace {

S3Failure make_missing_upload_error(const S3Request& request) {
  const std::string_view upload_id = request.find_parameter("uploadId").value_or("");
  return add_elements(
      make_s3_error(kNoSuchUpload,
                    "uploadId={} of key={} does not exist, or was completed or aborted", upload_id,
                    request.key),
      {{"UploadId", upload_id}});
}

}  // namespace

std::optional<UploadId> parse_upload_id(std::string_view text) {
  return decode_upload_id(decode_hex(text).value_or(""));
}

S3Result<ObjectKey> parse_upload_key(const OperationContext& context) {
  const std::optional<UploadId> upload_id =
      parse_upload_id(context.request.find_parameter("uploadId").value_or(""));
  if (!upload_id) return make_missing_upload_error(context.request);
  return make_upload_key(context.get_object_key(), *upload_id);
}

S3Failure convert_upload_error(const Error& error, const S3Request& request) {
  return error.code == ErrorCode::kNotFound ? make_missing_upload_error(request) : S3Failure(error);
}

Task<S3Result<Metadata>> read_upload_metadata(OperationContext& context) {
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  Result<WriteRecord> record = co_await context.get_object_client().get_record(*upload_key);
  if (has_error_code(record, ErrorCode::kNotFound)) {
    record = co_await context.get_object_client().get_record(context.get_object_key());
    if (record && record->version->attributes.upload_id != upload_key->upload_id)
      co_return make_missing_upload_error(context.request);
  }
  if (!record) co_return convert_upload_error(record.error(), context.request);
  co_return std::move(record->version->attributes.metadata);
}

S3Result<std::optional<std::uint32_t>> parse_part_number(const S3Request& request) {
  const std::optional<std::string_view> text = request.find_parameter("partNumber");
  if (!text) return std::nullopt;
  const std::uint64_t number = parse_unsigned(*text).value_or(0);
  if (number >= 1 && number <= kMaxPartNumber) return number;
  return make_argument_error("partNumber", *text,
                             fmt::format("must be an integer in [1, {}]", kMaxPartNumber));
}

Task<S3Result<PartTarget>> find_part_target(OperationContext& context) {
  const S3Result<std::optional<std::uint32_t>> number = parse_part_number(context.request);
  DODECA_CO_RETURN_IF_ERROR(number);
  if (!*number) co_return make_argument_error("partNumber", "", "is required");
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  Result<WriteRecord> upload = co_await context.get_object_client().get_record(*upload_key);
  if (!upload) co_return convert_upload_error(upload.error(), context.request);
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_upload_incomplete(context));
  co_return PartTarget{make_part_key(*upload_key, **number),
                       take_upload_checksum(upload->version->attributes.metadata).algorithm};
}

Task<S3Status> confirm_upload_incomplete(OperationContext& context) {
  const S3Result<ObjectKey> upload_key = parse_upload_key(context);
  DODECA_CO_RETURN_IF_ERROR(upload_key);
  const Status status = co_await check_upload_incomplete(context.get_object_client(), *upload_key,
                                                         PendingCompletionPolicy::kFinish);
  if (!status) co_return convert_upload_error(status.error(), context.request);
  co_return S3Status{};
}

std::optional<std::uint64_t> get_part_count(const WriteRecord& record) {
  const ObjectAttributes& attributes = record.version->attributes;
  // A linked copy has no upload.
  const bool has_part_runs =
      record.has_tails() && !record.blobs.front().manifest->part_runs.empty();
  if (!attributes.upload_id && !has_part_runs) return std::nullopt;
  std::string_view etag = attributes.etag;
  take_token(etag, '-');
  return parse_unsigned(etag);
}

S3Result<ByteRange> find_part_range(const WriteRecord& record, std::uint32_t part_number) {
  const std::uint64_t part_count = get_part_count(record).value_or(1);
  if (part_number > part_count) {
    return add_elements(make_s3_error(kInvalidPartNumber, "partNumber={} exceeds part_count={}",
                                      part_number, part_count),
                        {{"PartNumberRequested", part_number}, {"ActualPartCount", part_count}});
  }
  // Each part is one blob, except for an empty last one.
  const std::size_t index = part_number - 1;
  if (record.has_tails()) return find_part_of_head(record, index);
  if (index >= record.blobs.size()) return ByteRange{.length = 0};
  std::uint64_t offset = 0;
  for (const BlobReference& blob : std::span(record.blobs).first(index)) offset += blob.size;
  return ByteRange{offset, record.blobs[index].size};
}

}  // namespace dodeca::s3
