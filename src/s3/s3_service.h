#pragma once

#include "cluster/client_traffic.h"
#include "s3/backend.h"
#include "s3/memory_budget.h"
#include "s3/signature.h"

namespace dodeca::s3 {

// Authenticates a request, runs its operation and formats its error.
class S3Service final : public HttpHandler {
 public:
  // `runtime` and `backend` must outlive the service, and the service its responses.
  S3Service(Runtime& runtime, Backend& backend, std::string region, std::size_t max_buffered_bytes)
      : runtime_(runtime),
        backend_(backend),
        region_(std::move(region)),
        memory_budget_(runtime, max_buffered_bytes) {}

  // See parse_host_bucket.
  void set_domains(std::vector<std::string> domains) { domains_ = std::move(domains); }
  TrafficMeter& get_traffic_meter() { return traffic_meter_; }

  Task<HttpResponse> handle_request(const HttpRequest& request, RequestBody& body) override;
  HttpResponse handle_error(HttpError error) override;

 private:
  struct Identity {
    SignatureChain signatures;
    KeyScope scope;
  };

  Task<S3Result<HttpResponse>> run_operation(const S3Request& request, RequestBody& body);
  Task<S3Result<Identity>> authenticate_request(const S3Request& request);
  HttpResponse finish_response(S3Result<HttpResponse> result, std::string_view path);
  HttpResponse make_error_response(const S3Error& error, std::string_view path,
                                   std::string_view request_id);

  Runtime& runtime_;
  Backend& backend_;
  std::string region_;
  std::vector<std::string> domains_;
  MemoryBudget memory_budget_;
  SignatureVerifier verifier_;
  TrafficMeter traffic_meter_;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace dodeca::s3
