#pragma once

#include "cluster/client_traffic.h"
#include "http/iteration_limiter.h"
#include "s3/identity/identity_service.h"
#include "s3/limits/quota_enforcer.h"
#include "s3/limits/rate_limiter.h"
#include "s3/routing/router.h"
#include "s3/transfer/admission_controller.h"

namespace dodeca::s3 {

// Authenticates a request, runs its operation and formats its error.
class S3Service final : public HttpHandler {
 public:
  // Of the event loop, for the requests that an AdmissionController refuses.
  static constexpr std::size_t kRefusalsPerIteration = 64;

  // `runtime` and `backend` must outlive the service, and the service its responses.
  S3Service(Runtime& runtime, Backend& backend, std::string region, std::size_t max_buffered_bytes)
      : runtime_(runtime),
        backend_(backend),
        region_(std::move(region)),
        memory_budget_(runtime, max_buffered_bytes) {}

  // See parse_host_bucket.
  void set_domains(std::vector<std::string> domains) { domains_ = std::move(domains); }
  // Errors state it as their HostId.
  void set_name(std::string name) { name_ = std::move(name); }
  void set_origin_options(OriginOptions options) { origin_options_ = std::move(options); }
  // Makes it serve IAM and STS, and enforce quotas. `connection` must outlive the service.
  void set_connection(ClusterConnection& connection);
  // The part of set_connection that enforces quotas.
  void set_usage_source(UsageSource source) {
    quota_enforcer_.emplace(runtime_, backend_, std::move(source));
  }
  void set_rate_limiter(std::shared_ptr<RateLimiter> limiter) {
    rate_limiter_ = std::move(limiter);
  }
  void set_access_log(std::shared_ptr<AccessLog> log) { access_log_ = std::move(log); }
  TrafficMeter& get_traffic_meter() { return traffic_meter_; }
  MemoryBudget& get_memory_budget() { return memory_budget_; }

  Task<HttpResponse> handle_request(const HttpRequest& request, HttpExchange& exchange) override;
  HttpResponse handle_error(HttpError error, HttpExchange& exchange) override;
  ClientTraits find_client_traits(const HttpRequest& request) const override;

 private:
  // Both serve record.request. `form` is null unless that is a form upload, which
  // authenticate_request replaces by the equivalent PutObject.
  OperationTask run_operation(HttpExchange& exchange, FormUpload* form, AccessRecord& record,
                              WriteRequester& requester);
  Task<S3Result<Credentials>> authenticate_request(FormUpload* form, AccessRecord& record);
  AdmissionController* find_admission_controller(const S3Request& request);
  BufferShare::Claim make_buffer_claim(const Principal& principal, const AccessRecord& record);
  AccessRecord begin_record(const HttpRequest& request, const HttpExchange& exchange);
  // Answers, counts and logs a request that could not be parsed.
  HttpResponse reject_request(const AccessRecord& record, const S3Error& error);
  // Makes a failure within the body of `response` reach the logs and the metrics.
  void observe_download(const AccessRecord& record, HttpResponse& response);
  HttpResponse finish_response(S3Result<HttpResponse> result, const AccessRecord& record,
                               bool is_for_identity = false);
  void log_server_error(const S3Error& error, std::string_view path, std::string_view request_id);

  Runtime& runtime_;
  Backend& backend_;
  std::string region_;
  std::string name_;
  std::vector<std::string> domains_;
  OriginOptions origin_options_;
  std::shared_ptr<AccessLog> access_log_;  // May be null.
  std::shared_ptr<RateLimiter> rate_limiter_ = std::make_shared<RateLimiter>();
  MemoryBudget memory_budget_;
  std::map<std::string, std::shared_ptr<BufferShare>, std::less<>> buffer_shares_;  // By client.
  AdmissionController read_admission_ = AdmissionController::create_for_reads();
  AdmissionController write_admission_;
  IterationLimiter refusal_limiter_{runtime_, kRefusalsPerIteration};
  Authenticator authenticator_{backend_};
  std::optional<IdentityService> identity_service_;
  std::optional<QuotaEnforcer> quota_enforcer_;
  TrafficMeter traffic_meter_;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace dodeca::s3
