#include "s3/authorization/authorizer.h"
#include "s3/operations/lifecycle/lifecycle_operations.h"
#include "s3/operations/lock/lock_headers.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/object/object_operations.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"
#include "s3/request/preconditions.h"
#include "s3/request/range_headers.h"
#include "s3/transfer/download_window.h"

namespace dodeca::s3 {
namespace {

struct ObjectStream final : ResponseStream {
  ObjectStream(Runtime& runtime, MemoryBudget& budget) : window(runtime, budget) {}

  Task<Result<BufferChain>> read_next() override { return window.read_next(*reader); }

  DownloadWindow window;
  std::unique_ptr<ObjectReader> reader;
};

std::optional<std::string_view> find_override(const S3Request& request, std::string_view name) {
  if (request.parameters.empty()) return std::nullopt;
  return request.find_parameter("response-" + std::string(name));
}

S3Status add_content_headers(const S3Request& request, const Metadata& metadata,
                             HttpResponse& response) {
  bool has_content_type = false;
  const auto add_header = [&](std::string_view name, std::string_view value) {
    if (response.status == 304 && name != "cache-control" && name != "expires") return;
    has_content_type |= name == "content-type";
    response.add_header(name, value);
  };
  for (const auto& [name, value] : metadata) {
    if (is_descriptive_header(name) && !find_override(request, name)) add_header(name, value);
  }
  for (const std::string_view name : kContentHeaders) {
    const std::optional<std::string_view> value = find_override(request, name);
    if (!value) continue;
    if (!is_valid_header_value(*value)) {
      return make_argument_error(fmt::format("response-{}", name), *value,
                                 "has a control character");
    }
    add_header(name, *value);
  }
  if (!has_content_type) add_header("content-type", "binary/octet-stream");
  return {};
}

// The bytes that a request selects.
struct Selection {
  // Returns the range within `record`, or nothing for the whole object.
  S3Result<std::optional<ByteRange>> find_range(const S3Request& request,
                                                const WriteRecord& record) const {
    if (part_number) return find_part_range(record, *part_number);
    if (!range || !is_range_applicable(request, record.version->attributes)) return std::nullopt;
    // A suffix of an empty object is satisfiable, but Content-Range cannot express it.
    if (!range->offset && range->length > 0 && record.get_object_size() == 0) return std::nullopt;
    return range;
  }

  std::optional<ByteRange> range;
  std::optional<std::uint32_t> part_number;
};

S3Result<Selection> parse_selection(const S3Request& request) {
  const S3Result<std::optional<ByteRange>> range = parse_range(request);
  DODECA_RETURN_IF_ERROR(range);
  const S3Result<std::optional<std::uint32_t>> part_number = parse_part_number(request);
  DODECA_RETURN_IF_ERROR(part_number);
  if (*range && *part_number) {
    return make_s3_error(kInvalidRequest, "a request must not have both Range and partNumber");
  }
  return Selection{*range, *part_number};
}

// Returns the response to a GET or a HEAD of `record`, without its body.
S3Result<HttpResponse> describe_object(OperationContext& context, const WriteRecord& record,
                                       const Selection& selection) {
  const S3Request& request = context.request;
  DODECA_RETURN_IF_ERROR(check_not_delete_marker(*record.version));
  const ObjectAttributes& attributes = record.version->attributes;
  const auto [outcome, condition] = evaluate_preconditions(request, "", attributes);
  if (outcome == PreconditionOutcome::kFailed) return make_precondition_error(condition);
  HttpResponse response(outcome == PreconditionOutcome::kNotModified ? 304 : 200);
  response.add_header("ETag", quote_etag(attributes.etag));
  response.add_header("Last-Modified",
                      format_http_date(truncate_to_seconds(attributes.modification_time)));
  DODECA_RETURN_IF_ERROR(add_content_headers(request, attributes.metadata, response));
  add_version_header(context, *record.version, response);
  if (response.status == 304) return response;
  if (!attributes.lock.is_default()) add_lock_headers(context, attributes, response);

  const std::uint64_t size = record.get_object_size();
  response.content_length = size;
  add_expiration_header(context, attributes, size, response);
  response.add_header("Accept-Ranges", "bytes");
  const S3Result<std::optional<ByteRange>> range = selection.find_range(request, record);
  DODECA_RETURN_IF_ERROR(range);
  const auto part_count = selection.part_number ? get_part_count(record) : std::nullopt;
  if (part_count) response.add_header("x-amz-mp-parts-count", std::to_string(*part_count));
  if (selection.part_number && (*range)->length == 0) {
    response.content_length = 0;  // Content-Range cannot express an empty part.
  } else if (*range) {
    const auto [begin, end] = resolve_range(**range, size);
    if (begin == end) {
      S3Failure failure = add_elements(
          make_s3_error(kInvalidRange, "the range selects no byte of object size={}", size),
          {{"RangeRequested", request.find_header("range").value_or("")},
           {"ActualObjectSize", size}});
      failure.value().headers = {{"Content-Range", fmt::format("bytes */{}", size)}};
      return failure;
    }
    response.status = 206;
    response.content_length = end - begin;
    response.add_header("Content-Range", fmt::format("bytes {}-{}/{}", begin, end - 1, size));
  }
  // A composite checksum differs from that of the only part.
  if (!part_count && response.content_length == size &&
      request.find_header("x-amz-checksum-mode")) {
    if (const auto checksum = find_checksum(attributes.metadata)) {
      add_checksum_headers(*checksum, response);
    }
  }
  if (const std::size_t tag_count = get_tags(attributes.metadata).size();
      tag_count > 0 && context.access.authorize_attribute_read(kGetTagsAction.name, attributes)) {
    response.add_header("x-amz-tagging-count", std::to_string(tag_count));
  }
  return response;
}

}  // namespace

OperationTask get_object(OperationContext& context) {
  const S3Result<Selection> selection = parse_selection(context.request);
  DODECA_CO_RETURN_IF_ERROR(selection);
  ByteRange range =
      selection->part_number ? ByteRange{.length = 0} : selection->range.value_or(ByteRange());
  S3Result<ObjectKey> key = context.get_object_key();
  if (const auto id = context.request.find_parameter("versionId"))
    key = co_await select_version(context.backend, std::move(*key), *id);
  DODECA_CO_RETURN_IF_ERROR(key);
  std::unique_ptr<ObjectStream> stream;
  // Each repetition adapts the range to the version, has waited for a window, or follows a write.
  while (true) {
    context.reservation = {};
    auto reservation = co_await context.memory_budget.reserve_for_read(kInitialReservationSize);
    DODECA_CO_RETURN_IF_ERROR(reservation);
    context.reservation = std::move(*reservation);
    Result<std::unique_ptr<ObjectReader>> reader = co_await context.get_object_client().open_object(
        *key, range, select_cache_policy(context.request, ""));
    if (context.request.find_parameter("versionId"))
      DODECA_CO_RETURN_IF_ERROR(check_selected_version(
          context.backend, *key, reader ? &(*reader)->get_record() : nullptr));
    if (!reader) {
      if (auto failure = co_await explain_read_error(context.backend, *key, reader.error()))
        co_return std::move(*failure);
      continue;
    }
    DODECA_CO_RETURN_IF_ERROR(
        context.access.authorize_object((*reader)->get_record().version->attributes));
    S3Result<HttpResponse> response = describe_object(context, (*reader)->get_record(), *selection);
    if (!response || response->content_length == 0) co_return response;
    // A part's offset, and the outcome of If-Range, depend on the version.
    const WriteRecord& record = (*reader)->get_record();
    range = selection->find_range(context.request, record)->value_or(ByteRange());
    if (resolve_range(range, record.get_object_size()) != (*reader)->get_interval()) continue;
    if (!stream && response->content_length > kInitialReservationSize) {
      stream = std::make_unique<ObjectStream>(context.runtime, context.memory_budget);
    }
    if (stream) {
      context.reservation = {};
      if (!stream->window.try_reserve_minimum()) {
        // A request that has to wait gives up its reader, whose buffers the budget does not cover.
        reader->reset();
        DODECA_CO_RETURN_IF_ERROR(co_await stream->window.reserve_minimum());
        continue;
      }
    }

    ObjectReader& source = **reader;
    Result<BufferChain> first_bytes =
        co_await (stream ? stream->window.read_next(source) : source.read_next());
    DODECA_CO_RETURN_IF_ERROR(first_bytes);
    response->body = std::move(*first_bytes);
    // A small range can span two blobs.
    while (!stream && get_total_size(response->body) < response->content_length) {
      Result<BufferChain> bytes = co_await source.read_next();
      DODECA_CO_RETURN_IF_ERROR(bytes);
      std::ranges::move(*bytes, std::back_inserter(response->body));
    }
    if (stream) stream->reader = std::move(*reader);
    response->stream = std::move(stream);
    co_return response;
  }
}

OperationTask head_object(OperationContext& context) {
  const S3Result<Selection> selection = parse_selection(context.request);
  DODECA_CO_RETURN_IF_ERROR(selection);
  const S3Result<WriteRecord> record =
      co_await read_record(context, select_cache_policy(context.request, ""));
  DODECA_CO_RETURN_IF_ERROR(record);
  co_return describe_object(context, *record, *selection);
}

}  // namespace dodeca::s3
