#include "s3/identity/identity_service.h"

#include "s3/identity/identity_context.h"

namespace dodeca::s3 {
namespace {

// A policy of the maximum size fits, if each of its bytes is escaped.
constexpr std::size_t kMaxBodySize = 64 << 10;
// Less than a header section, so it needs no reservation.
constexpr std::size_t kMaxSmallBodySize = 8 << 10;

Task<S3Result<std::string>> read_body(HttpExchange& exchange) {
  std::string body;
  while (true) {
    const HttpResult<Buffer> bytes = co_await exchange.read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    body += bytes->get_view();
    if (body.size() > kMaxBodySize)
      co_return make_s3_error(kValidationError, "the body exceeds max_size={}", kMaxBodySize);
  }
  co_return body;
}

S3Result<const IdentityOperation*> find_operation(std::string_view service,
                                                  const S3Request& request) {
  static const std::vector<IdentityOperation> kIamOperations = make_iam_operations();
  static const std::vector<IdentityOperation> kStsOperations = make_sts_operations();
  const auto& operations = service == "iam" ? kIamOperations : kStsOperations;
  const std::string_view action = request.find_parameter("Action").value_or("");
  const auto operation = std::ranges::find(operations, action, &IdentityOperation::name);
  if (operation == operations.end())
    return make_s3_error(kNotImplemented, "action={}:{} is not implemented", service, action);
  for (const QueryParameter& parameter : request.parameters) {
    const auto is_match = [&](std::string_view pattern) {
      return take_token(pattern, '=') == parameter.name &&
             (pattern.empty() || pattern == parameter.value);
    };
    if (parameter.name == "Action" || parameter.name == "Version" ||
        std::ranges::any_of(operation->parameters, is_match))
      continue;
    return make_s3_error(kNotImplemented, "parameter={} or its value is not implemented",
                         parameter.name);
  }
  return &*operation;
}

}  // namespace

bool is_identity_request(const S3Request& request) {
  return request.http.method == "POST" && request.bucket.empty() &&
         request.http.find_header("content-type")
             .value_or("")
             .starts_with("application/x-www-form-urlencoded");
}

// Anybody can send a body, so a large one needs at least the id of a key.
Task<S3Result<MemoryPool::Reservation>> IdentityService::reserve_body(
    const S3Request& request, const Authorization& authorization) {
  const std::uint64_t size = request.http.content_length.value_or(kMaxBodySize);
  if (size <= kMaxSmallBodySize) co_return MemoryPool::Reservation();
  std::optional<Session> session;
  DODECA_CO_RETURN_IF_ERROR(co_await authenticator_.find_key(
      authorization.access_key_id, request.find_header(kSessionTokenHeader), session));
  Result<MemoryPool::Reservation> reservation = co_await body_pool_.reserve(kMaxBodySize);
  DODECA_CO_RETURN_IF_ERROR(reservation);
  co_return std::move(*reservation);
}

Task<S3Result<HttpResponse>> IdentityService::run_operation(HttpExchange& exchange,
                                                            AccessRecord& record,
                                                            WriteRequester& requester,
                                                            RateLimiter& rate_limiter) {
  S3Request request = *record.request;
  S3Result<Authorization> authorization =
      parse_identity_authorization(request, region_, record.runtime.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(authorization);
  record.access_key_id = authorization->access_key_id;
  // The signature covers the body, so it is read first. Meanwhile the client cannot hold a
  // connection.
  exchange.set_replaceable(true);
  const auto reservation = co_await reserve_body(request, *authorization);
  DODECA_CO_RETURN_IF_ERROR(reservation);
  const S3Result<std::string> body = co_await read_body(exchange);
  DODECA_CO_RETURN_IF_ERROR(body);
  exchange.set_replaceable(false);
  Digest digest(DigestAlgorithm::kSha256);
  digest.update(*body);
  const std::string payload_hash = encode_hex(digest.finish());
  authorization->payload_hash = payload_hash;
  const WallTime now = record.runtime.get_wall_time();
  S3Result<Credentials> credentials = co_await authenticator_.authenticate(
      *authorization, {request, request.find_header(kSessionTokenHeader)}, now);
  DODECA_CO_RETURN_IF_ERROR(credentials);
  record.set_principal(credentials->principal);
  if (credentials->principal.has_rate()) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await rate_limiter.wait_for_request(credentials->principal, record, exchange));
  }

  std::optional<std::vector<QueryParameter>> parameters = parse_query(*body);
  if (!parameters)
    co_return make_s3_error(kValidationError, "the body has a malformed percent-encoding");
  request.parameters = std::move(*parameters);
  const S3Result<const IdentityOperation*> operation =
      find_operation(authorization->service, request);
  DODECA_CO_RETURN_IF_ERROR(operation);
  const std::string_view name = record.operation = (*operation)->name;

  const std::string root_name = fmt::format("{}Response", name);
  const std::string result_name = fmt::format("{}Result", name);
  XmlWriter xml(root_name, authorization->service == "sts" ? XmlWriter::Namespace::kSts
                                                           : XmlWriter::Namespace::kNone);
  xml.open_element("ResponseMetadata");
  xml.add_element("RequestId", record.request_id);
  xml.close_element();
  xml.open_element(result_name);
  IdentityContext context{
      record.runtime,
      backend_,
      connection_,
      record,
      requester,
      {request, record.http, std::move(credentials->principal), record.origin, now},
      fmt::format("{}:{}", authorization->service, name),
      xml};
  DODECA_CO_RETURN_IF_ERROR(co_await (*operation)->run(context));
  co_return xml.finish_response();
}

HttpResponse format_identity_error(const S3Error& error, std::string_view request_id) {
  XmlWriter xml("ErrorResponse", XmlWriter::Namespace::kSts);
  xml.add_element("RequestId", request_id);
  xml.open_element("Error");
  xml.add_element("Type", error.code.status < 500 ? "Sender" : "Receiver");
  xml.add_element("Code", error.code.name);
  xml.add_element("Message", escape_unprintable(truncate_error_text(error.message)));
  return xml.finish_response(error.code.status);
}

}  // namespace dodeca::s3
