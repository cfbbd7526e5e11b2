#include "s3/operations/operations.h"

#include "s3/authorization/authorizer.h"
#include "s3/operations/versioning/version_access.h"

namespace dodeca::s3 {
namespace {

// The leader orders no arrivals at feature version 3, and none of a change that needs no command.
constexpr Duration kMaxBucketWriteAge = 2s;

}  // namespace

S3Status OperationContext::check_client_waits() const {
  DODECA_RETURN_IF_ERROR(requester.check_connection());
  return {};
}

Task<Status> OperationContext::wait_for_leader() const {
  DODECA_CO_RETURN_IF_ERROR(co_await backend.refresh_map());
  DODECA_CO_RETURN_IF_ERROR(co_await requester.check_cancellation());
  const Duration age = runtime.get_time() - requester.get_arrival().get_min_time();
  if (age <= kMaxBucketWriteAge) co_return {};
  co_return make_error(ErrorCode::kSuperseded,
                       "the request was delayed for age_ms={}, and a later one may have changed "
                       "bucket={} meanwhile",
                       age / 1ms, request.bucket);
}

Task<S3Status> OperationContext::reserve_memory(std::uint64_t size) {
  reservation = {};
  if (!buffer_claim.try_claim_buffer(size))
    DODECA_CO_RETURN_IF_ERROR(co_await wait_for_buffer_share(size));
  Result<MemoryBudget::Reservation> result =
      co_await (is_read_method(request.http.method) ? memory_budget.reserve_for_listing(size)
                                                    : memory_budget.reserve(size));
  DODECA_CO_RETURN_IF_ERROR(result);
  reservation = std::move(*result);
  co_return check_client_waits();
}

// For a restricted client, as for a rate, the wait is no part of the latency, and the refusal is
// the client's error.
Task<S3Status> OperationContext::wait_for_buffer_share(std::size_t size) {
  const Status status = co_await buffer_claim.wait_for_buffer(size);
  if (buffer_claim.is_restricted()) {
    exchange.last_wait_end_time = runtime.get_time();
    record.is_rate_limited = !status;
  }
  DODECA_CO_RETURN_IF_ERROR(status);
  co_return {};
}

StripeBuffer OperationContext::reserve_stripe(std::optional<std::uint64_t> blob_size) {
  std::optional<MemoryBudget::Reservation> margin;
  if (blob_size > StripeBuffer::kMaxInterleavedSize)
    margin = memory_budget.try_reserve(buffer_claim.get_stripe_margin());
  StripeBuffer buffer(memory_budget, margin ? blob_size : std::nullopt);
  buffer_claim.add_stripe(buffer.get_reserved_size());
  return buffer;
}

Task<S3Result<std::string>> OperationContext::read_body(std::size_t max_size,
                                                        PayloadOptions options) {
  S3Result<Payload> payload = Payload::create(request, exchange, signatures, max_size, options);
  DODECA_CO_RETURN_IF_ERROR(payload);
  // For the text, the elements and the response.
  DODECA_CO_RETURN_IF_ERROR(co_await reserve_memory(4 * payload->get_max_size()));
  std::string text;
  while (true) {
    const S3Result<Buffer> bytes = co_await payload->read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    text += bytes->get_view();
  }
  DODECA_CO_RETURN_IF_ERROR(co_await requester.finish_request());
  co_return text;
}

Task<S3Result<std::optional<XmlElement>>> OperationContext::read_xml_body(
    std::string_view root_name, XmlBodyOptions options) {
  const S3Result<std::string> text = co_await read_body(options.max_size, options.payload);
  DODECA_CO_RETURN_IF_ERROR(text);
  if (text->empty()) co_return std::nullopt;
  co_return parse_xml(*text, root_name, options.max_element_count);
}

S3Failure convert_read_error(const Error& error, std::string_view key) {
  if (error.code != ErrorCode::kNotFound) return S3Failure(error);
  return add_elements(make_s3_error(kNoSuchKey, "key={} does not exist", key), {{"Key", key}});
}

Task<S3Result<WriteRecord>> read_record(OperationContext& context, CachePolicy policy) {
  S3Result<ObjectKey> key = context.get_object_key();
  if (const auto id = context.request.find_parameter("versionId"))
    key = co_await select_version(context.backend, std::move(*key), *id);
  DODECA_CO_RETURN_IF_ERROR(key);
  Result<WriteRecord> record = co_await context.get_object_client().get_record(*key, policy);
  if (context.request.find_parameter("versionId"))
    DODECA_CO_RETURN_IF_ERROR(
        check_selected_version(context.backend, *key, record ? &*record : nullptr));
  while (!record) {
    if (auto failure = co_await explain_read_error(context.backend, *key, record.error()))
      co_return std::move(*failure);
    record = co_await context.get_object_client().get_record(*key, policy);
  }
  DODECA_CO_RETURN_IF_ERROR(context.access.authorize_object(record->version->attributes));
  DODECA_CO_RETURN_IF_ERROR(check_not_delete_marker(*record->version));
  co_return std::move(*record);
}

void add_owner_element(XmlWriter& xml, std::string_view name) {
  xml.open_element(name);
  xml.add_element("ID", kOwnerId);
  xml.add_element("DisplayName", kOwnerId);
  xml.close_element();
}

}  // namespace dodeca::s3
