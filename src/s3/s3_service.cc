#include "s3/s3_service.h"

#include <fmt/compile.h>

#include "common/log.h"
#include "s3/abandonment/client_profile.h"
#include "s3/authorization/access_control.h"
#include "s3/authorization/authorizer.h"
#include "s3/operations/acl/acl_operations.h"
#include "s3/operations/cors/cors.h"
#include "s3/operations/form/form_upload.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/reporting/cancellation_guard.h"
#include "s3/reporting/observed_stream.h"
#include "s3/reporting/request_metrics.h"

namespace dodeca::s3 {
namespace {

constexpr Duration kMinLogInterval = 1s;
// The buffer of a socket takes this at once.
constexpr std::size_t kMaxUnreservedBodySize = 4096;
// Below the 3 s after which the AWS SDK for C++ abandons a request.
constexpr Duration kMaxRefusalDelay = 2s;
constexpr std::size_t kMaxIdleShareCount = 1024;

// The query is left out because it can hold a signature.
std::string_view get_path(const HttpRequest& request) {
  return request.target.substr(0, request.target.find('?'));
}

// Reserves the `size` of a response unless its operation has reserved memory itself.
bool try_cover_response(OperationContext& context, std::size_t size) {
  if (context.reservation || size <= kMaxUnreservedBodySize) return true;
  if (!context.buffer_claim.is_restricted())
    context.reservation = context.memory_budget.try_reserve_for_listing(size);
  return context.reservation.has_value();
}

}  // namespace

void S3Service::set_connection(ClusterConnection& connection) {
  identity_service_.emplace(backend_, connection, region_);
  set_usage_source([&connection](std::string bucket, TimePoint deadline) {
    return connection.call_leader(GetBucketUsageRequest{std::move(bucket)}, deadline);
  });
}

Task<HttpResponse> S3Service::handle_request(const HttpRequest& request, HttpExchange& exchange) {
  AccessRecord record = begin_record(request, exchange);
  const S3Result<S3Request> s3_request = parse_s3_request(request, domains_);
  if (!s3_request) co_return reject_request(record, s3_request.error());
  record.request = &*s3_request;
  if (access_log_) record.access_key_id = find_access_key_id(*s3_request);
  const std::unique_ptr<FormUpload> form =
      is_form_upload(*s3_request) ? std::make_unique<FormUpload>(*s3_request, exchange) : nullptr;
  CancellationGuard guard(
      [&] { record.add_response(HttpResponse(kCancelled.status), kCancelled.name); });
  WriteRequester requester(runtime_, backend_, request, exchange, record.start_time);
  const bool is_for_identity = identity_service_ && is_identity_request(*s3_request);
  S3Result<HttpResponse> result = co_await (
      is_for_identity
          ? identity_service_->run_operation(exchange, record, requester, *rate_limiter_)
      : request.method == "OPTIONS" ? answer_preflight(backend_, *s3_request)
                                    : run_operation(exchange, form.get(), record, requester));
  if (const AttemptTracker& attempts = requester.get_attempt_tracker(); attempts.is_retry()) {
    co_await attempts.delay_response();
  }
  guard.mark_finished();
  const std::string_view error_code = result ? "" : result.error().code.name;
  HttpResponse response = finish_response(std::move(result), record, is_for_identity);
  add_cors_headers(backend_, *s3_request, response);
  count_request(*s3_request, response, record.is_rate_limited,
                runtime_.get_time() - std::max(record.start_time, exchange.last_wait_end_time),
                traffic_meter_);
  record.add_response(response, error_code);
  if (response.stream) observe_download(record, response);
  co_return response;
}

HttpResponse S3Service::handle_error(HttpError error, HttpExchange& exchange) {
  const HttpRequest request;
  return reject_request(begin_record(request, exchange), error);
}

ClientTraits S3Service::find_client_traits(const HttpRequest& request) const {
  return find_client_profile(request).connection;
}

HttpResponse S3Service::reject_request(const AccessRecord& record, const S3Error& error) {
  HttpResponse response = finish_response(S3Failure(error), record);
  count_request({{}, record.http}, response, /*is_rate_limited=*/false, {}, traffic_meter_);
  record.add_response(response, error.code.name);
  return response;
}

void S3Service::observe_download(const AccessRecord& record, HttpResponse& response) {
  auto report_failure = [this, record = AccessRecord(record), size = response.content_length](
                            const S3Error& error, std::uint64_t sent_size) mutable {
    // The first S3Request has ended with handle_request.
    const S3Request request = parse_s3_request(record.http, domains_).value();
    record.request = &request;
    record.access_key_id = find_access_key_id(request);
    log_server_error(error, get_path(record.http), record.request_id);
    if (error.code.status >= 500) count_failed_download(request, size, traffic_meter_);
    HttpResponse outcome(error.code.status);
    outcome.content_length = sent_size;
    record.add_response(outcome, error.code.name);
  };
  response.stream = std::make_unique<ObservedStream>(response, std::move(report_failure));
}

OperationTask S3Service::run_operation(HttpExchange& exchange, FormUpload* form,
                                       AccessRecord& record, WriteRequester& requester) {
  if (form != nullptr) {
    record.operation = "PostObject";
    // The client has not shown a key yet, so it must not be able to hold a connection.
    exchange.set_replaceable(true);
    DODECA_CO_RETURN_IF_ERROR(co_await form->read_fields());
    exchange.set_replaceable(false);
  }
  S3Result<const Route*> route = find_route(*record.request);
  if (route) record.operation = (*route)->name;
  AdmissionController* const admission = find_admission_controller(*record.request);
  if (admission != nullptr && !admission->try_admit(record.start_time)) {
    // A refusal costs as much as a cached GET, and its client sends the next request at once.
    co_await refusal_limiter_.wait_for_turn(record.start_time + kMaxRefusalDelay);
    co_return make_s3_error(kSlowDown, "the cluster is overloaded: concurrency_limit={} per thread",
                            admission->get_limit());
  }
  // Before the signature, so that a URL that botocore has signed wrongly also gets the remedy.
  if (route) DODECA_CO_RETURN_IF_ERROR(authorize_presigned_request(*record.request, **route));
  S3Result<Credentials> credentials = co_await authenticate_request(form, record);
  DODECA_CO_RETURN_IF_ERROR(credentials);
  const Principal& principal = credentials->principal;
  const BytePacer pacer(runtime_, *rate_limiter_, principal, exchange);
  if (principal.has_rate()) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await rate_limiter_->wait_for_request(principal, record, exchange));
  }
  const S3Request& request = *record.request;
  if (form != nullptr) route = find_route(request);
  RequestFacts facts{request, record.http, std::move(credentials->principal), record.origin,
                     runtime_.get_wall_time()};
  facts.set_authorization(credentials->signatures.get_authorization());
  Authorizer access(backend_, std::move(facts));
  // A deletion of the bucket changes the map or is marked in it.
  const Epoch initial_epoch = backend_.get_map()->epoch;
  DODECA_CO_RETURN_IF_ERROR(access.authorize_route(route.value_or(nullptr)));
  DODECA_CO_RETURN_IF_ERROR(route);
  if (access.get_principal().is_anonymous())
    DODECA_CO_RETURN_IF_ERROR(validate_anonymous_request(request));

  // A paced request is slow by design, so it must not count against the concurrency of others.
  const AdmissionController::Ticket ticket(pacer.is_active() ? nullptr : admission);
  QuotaReservation quota(quota_enforcer_ ? &*quota_enforcer_ : nullptr, request.bucket);
  BufferShare::Claim buffer_claim = make_buffer_claim(access.get_principal(), record);
  OperationContext context{runtime_,
                           backend_,
                           memory_budget_,
                           region_,
                           request,
                           exchange,
                           record,
                           requester,
                           std::move(credentials->signatures),
                           access.get_principal().scope,
                           access,
                           pacer,
                           quota,
                           buffer_claim};
  context.form = form;
  if (!is_read_method(request.http.method)) {
    // The only POST to a bucket is DeleteObjects.
    requester.begin_write(context.signatures.get_authorization(),
                          /*writes_keys=*/(*route)->has_object() || request.http.method == "POST");
    if (AttemptTracker& attempts = requester.get_attempt_tracker(); attempts.is_retry()) {
      DODECA_CO_RETURN_IF_ERROR(co_await attempts.record_retry());
    }
  }
  const bool has_bucket = (*route)->requires_bucket();
  if (has_bucket) {
    const S3Result<BucketId> bucket_id = co_await find_bucket(backend_, request.bucket);
    DODECA_CO_RETURN_IF_ERROR(bucket_id);
    context.bucket_id = *bucket_id;
    requester.set_bucket(*bucket_id);
    // The bucket may have entered the map just now, with its policy.
    if (backend_.get_map()->epoch != initial_epoch)
      DODECA_CO_RETURN_IF_ERROR(access.authorize_route(*route));
  }
  if (access.depends_on_upload()) {
    S3Result<Metadata> metadata = co_await read_upload_metadata(context);
    DODECA_CO_RETURN_IF_ERROR(metadata);
    DODECA_CO_RETURN_IF_ERROR(access.authorize_upload(std::move(*metadata)));
  }
  if (const auto acl = request.find_header(kAclHeader))
    DODECA_CO_RETURN_IF_ERROR(co_await admit_acl(context, *acl));
  if ((*route)->reads_body()) {
    DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  } else if (!is_read_method(request.http.method)) {
    DODECA_CO_RETURN_IF_ERROR(co_await requester.finish_request());
  }
  // A read keeps its first buffer while its response is paced.
  if (is_read_method(request.http.method) &&
      !buffer_claim.try_claim_buffer(kInitialReservationSize))
    DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_buffer_share(kInitialReservationSize));
  S3Result<HttpResponse> response = co_await (*route)->operation(context);
  if (const std::size_t size = response ? get_total_size(response->body) : 0;
      is_read_method(request.http.method) && response && !response->stream &&
      !try_cover_response(context, size)) {
    // A request that waits must hold nothing, and a read can be repeated.
    response = HttpResponse();
    DODECA_CO_RETURN_IF_ERROR(co_await context.reserve_memory(size));
    response = co_await (*route)->operation(context);
  }
  if (admission != nullptr && (response || response.error().code.status < 500)) {
    const TimePoint now = runtime_.get_time();
    admission->record_completion(now - std::max(record.start_time, exchange.last_wait_end_time),
                                 now);
  }
  const bool is_read = is_read_method(request.http.method);
  const MapPointer map = backend_.get_map();
  const bool may_be_deleted = map->epoch != initial_epoch || !map->header.deleting_buckets.empty();
  // The owners refuse writes only while the map names the deleted bucket.
  const bool is_unverified_write = (*route)->has_object() &&
                                   !map->deleted_buckets.contains(context.bucket_id) &&
                                   !map->header.deleting_buckets.contains(context.bucket_id);
  if (has_bucket && may_be_deleted && (is_read || !response || is_unverified_write)) {
    DODECA_CO_RETURN_IF_ERROR(co_await confirm_bucket(backend_, request.bucket, context.bucket_id));
  }
  DODECA_CO_RETURN_IF_ERROR(access.authorize_result(response));
  if (response && form != nullptr) response = form->convert_response(*response);
  if (response && pacer.is_active()) co_await pacer.pace_response(*response);
  // The claim ends here, so a write whose client reads no responses must not keep its buffer.
  if (response && context.reservation &&
      (is_read || get_total_size(response->body) > kMaxUnreservedBodySize))
    response->reservation = std::move(*context.reservation);
  co_return response;
}

Task<S3Result<Credentials>> S3Service::authenticate_request(FormUpload* form,
                                                            AccessRecord& record) {
  if (form == nullptr && !is_signed(*record.request)) {
    // An old map may have a policy that was deleted since.
    if (!backend_.is_map_confirmed() && !record.request->bucket.empty())
      DODECA_CO_RETURN_IF_ERROR(co_await backend_.wait_for_confirmed_map());
    co_return Credentials{SignatureChain(nullptr, {})};
  }
  const WallTime now = runtime_.get_wall_time();
  S3Result<Authorization> authorization = form != nullptr
                                              ? form->parse_authorization(region_)
                                              : parse_authorization(*record.request, region_, now);
  DODECA_CO_RETURN_IF_ERROR(authorization);
  record.access_key_id = authorization->access_key_id;
  Authenticator::SignedInput input{*record.request,
                                   record.request->find_header(kSessionTokenHeader)};
  if (form != nullptr) {
    input.session_token = form->find_session_token();
    input.form_policy = form->get_policy();
  }
  S3Result<Credentials> credentials =
      co_await authenticator_.authenticate(std::move(*authorization), input, now);
  DODECA_CO_RETURN_IF_ERROR(credentials);
  record.set_principal(credentials->principal);
  if (form != nullptr) {
    const S3Result<const S3Request*> request = form->convert_request(truncate_to_seconds(now));
    DODECA_CO_RETURN_IF_ERROR(request);
    record.request = *request;
  }
  co_return credentials;
}

// The latency of other requests follows their size, so only the memory budget limits them.
AdmissionController* S3Service::find_admission_controller(const S3Request& request) {
  const HttpRequest& http = request.http;
  if (request.key.empty()) return nullptr;
  if (is_read_method(http.method)) return &read_admission_;
  const bool is_small_put = http.method == "PUT" &&
                            http.content_length.value_or(UINT64_MAX) <= kMaxSmallRequestSize &&
                            !request.find_header("x-amz-copy-source");
  return is_small_put || http.method == "DELETE" ? &write_admission_ : nullptr;
}

// A client is a user, a key of the account or a role. All unsigned writes count as one client.
BufferShare::Claim S3Service::make_buffer_claim(const Principal& principal,
                                                const AccessRecord& record) {
  const bool is_paced = principal.bytes_per_second > 0;
  if (!is_paced && is_read_method(record.http.method)) return {nullptr, record.exchange, false};
  const std::string_view client = !principal.user.empty() ? std::string_view(principal.user)
                                  : principal.is_root()   ? record.access_key_id
                                                          : std::string_view(principal.name);
  auto share = buffer_shares_.find(client);
  if (share == buffer_shares_.end()) {
    if (buffer_shares_.size() >= kMaxIdleShareCount)
      std::erase_if(buffer_shares_,
                    [](const auto& entry) { return entry.second.use_count() == 1; });
    share = buffer_shares_.emplace(client, std::make_shared<BufferShare>(runtime_, memory_budget_))
                .first;
  }
  return {share->second, record.exchange, is_paced || principal.is_anonymous()};
}

AccessRecord S3Service::begin_record(const HttpRequest& request, const HttpExchange& exchange) {
  return {access_log_.get(),
          runtime_,
          request,
          exchange,
          runtime_.get_time(),
          fmt::format(FMT_COMPILE("{:016X}"), runtime_.generate_random()),
          find_request_origin(request, exchange, origin_options_)};
}

HttpResponse S3Service::finish_response(S3Result<HttpResponse> result, const AccessRecord& record,
                                        bool is_for_identity) {
  const std::string_view path = get_path(record.http);
  const std::string_view request_id = record.request_id;
  if (!result && !record.is_rate_limited) log_server_error(result.error(), path, request_id);
  HttpResponse response = result            ? std::move(*result)
                          : is_for_identity ? format_identity_error(result.error(), request_id)
                                            : format_error(result.error(), path, request_id, name_);
  // pyarrow and the Go SDK find the region with an unsigned HeadBucket.
  if (response.status == kAccessDenied.status) response.add_header("x-amz-bucket-region", region_);
  response.add_header("x-amz-request-id", request_id);
  return response;
}

void S3Service::log_server_error(const S3Error& error, std::string_view path,
                                 std::string_view request_id) {
  const int status = error.code.status;
  if (status < 500 || status == kNotImplemented.status || runtime_.get_time() < next_log_time_)
    return;
  next_log_time_ = runtime_.get_time() + kMinLogInterval;
  log_warning("S3 request_id={} for path={} failed with {}: {}", request_id, path, error.code.name,
              error.message);
}

}  // namespace dodeca::s3
