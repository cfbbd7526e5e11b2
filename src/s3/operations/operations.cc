#include "s3/operations/operations.h"

#include "http/dates.h"

namespace dodeca::s3 {
namespace {

// A client may close its output within its body, and still read the error that names the defect.
constexpr Duration kHalfCloseTimeout = 1s;

// Returns nothing for a presigned request, which does not state when it was sent.
std::optional<Duration> get_arrival_age(const OperationContext& context) {
  const std::optional<WallSeconds> date =
      parse_amz_date(context.request.http.find_header("x-amz-date").value_or(""));
  if (!date) return std::nullopt;
  const Duration elapsed_time = context.runtime.get_time() - context.record.start_time;
  const WallSeconds arrival_time =
      truncate_to_seconds(context.runtime.get_wall_time() - elapsed_time);
  // An unsigned header may have any date, and Duration holds only 292 years.
  const auto age = std::clamp<std::chrono::seconds>(arrival_time - *date, -1h, 1h);
  // The truncation turns even the smallest negative age into -1 s.
  return age < 0s ? age + 1s : age;
}

}  // namespace

ChangeOrigin OperationContext::get_origin() const {
  const std::string address = format_address(exchange.get_remote_address());
  return {fmt::format("{}@{}", record.access_key_id, address.substr(0, address.rfind(':')))};
}

S3Status OperationContext::check_client_waits() const {
  if (is_read_method(request.http.method)) return {};
  const bool has_hung_up = is_request_complete ? exchange.detect_hang_up()
                                               : exchange.get_hang_up_age() > kHalfCloseTimeout;
  if (!has_hung_up) return {};
  return make_s3_error(kRequestTimeout, "the client closed the connection before the response");
}

Task<S3Status> OperationContext::confirm_client_waits() {
  const bool has_waited = std::exchange(is_request_complete, true);
  DODECA_CO_RETURN_IF_ERROR(check_client_waits());
  if (has_waited) co_return {};
  if (co_await exchange.wait_for_hang_up(get_arrival_age(*this))) co_return check_client_waits();
  attempt_tracker.submit_query();
  co_return {};
}

Task<bool> OperationContext::detect_abandonment() const {
  if (co_await exchange.probe_for_hang_up()) co_return true;
  // An HTTP proxy may hide the close.
  co_return co_await attempt_tracker.detect_later_attempt();
}

Task<Status> OperationContext::wait_for_leader() const {
  DODECA_CO_RETURN_IF_ERROR(co_await backend.refresh_map());
  co_return co_await check_cancellation(make_cancellation_check());
}

Task<S3Status> OperationContext::reserve_memory(std::uint64_t size) {
  reservation = {};
  Result<MemoryBudget::Reservation> result =
      co_await (is_read_method(request.http.method) ? memory_budget.reserve_for_listing(size)
                                                    : memory_budget.reserve(size));
  DODECA_CO_RETURN_IF_ERROR(result);
  reservation = std::move(*result);
  co_return check_client_waits();
}

Task<S3Result<std::optional<XmlElement>>> OperationContext::read_xml_body(
    std::string_view root_name, XmlBodyOptions options) {
  S3Result<Payload> payload =
      Payload::create(request, exchange, signatures, options.max_size, options.payload);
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
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_client_waits());
  if (text.empty()) co_return std::nullopt;
  co_return parse_xml(text, root_name, options.max_element_count);
}

S3Failure convert_read_error(const Error& error, std::string_view key) {
  if (error.code != ErrorCode::kNotFound) return S3Failure(error);
  return add_elements(make_s3_error(kNoSuchKey, "key={} does not exist", key), {{"Key", key}});
}

Task<S3Result<WriteRecord>> read_record(OperationContext& context, CachePolicy policy) {
  Result<WriteRecord> record =
      co_await context.get_object_client().get_record(context.get_object_key(), policy);
  if (!record) co_return convert_read_error(record.error(), context.request.key);
  co_return std::move(*record);
}

void add_owner_element(XmlWriter& xml, std::string_view name) {
  xml.open_element(name);
  xml.add_element("ID", "dodeca");
  xml.add_element("DisplayName", "dodeca");
  xml.close_element();
}

}  // namespace dodeca::s3
