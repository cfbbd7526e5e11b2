#pragma once

#include "cluster/cluster_connection.h"
#include "s3/abandonment/write_requester.h"
#include "s3/authentication/authenticator.h"
#include "s3/limits/rate_limiter.h"
#include "s3/reporting/access_log.h"
#include "s3/transfer/memory_budget.h"

namespace dodeca::s3 {

// Whether `request` is for IAM or STS, which share the endpoint of S3.
bool is_identity_request(const S3Request& request);

// Serves IAM and STS. The references must outlive it.
class IdentityService {
 public:
  IdentityService(Backend& backend, ClusterConnection& connection, std::string region)
      : backend_(backend), connection_(connection), region_(std::move(region)) {}

  // Serves record.request.
  Task<S3Result<HttpResponse>> run_operation(HttpExchange& exchange, AccessRecord& record,
                                             WriteRequester& requester, RateLimiter& rate_limiter);

 private:
  static constexpr std::size_t kBodyPoolSize = 2 << 20;

  Task<S3Result<MemoryPool::Reservation>> reserve_body(const S3Request& request,
                                                       const Authorization& authorization);

  Backend& backend_;
  ClusterConnection& connection_;
  std::string region_;
  Authenticator authenticator_{backend_};
  MemoryPool body_pool_{connection_.get_runtime(), kBodyPoolSize};
};

// Their error document differs from that of S3.
HttpResponse format_identity_error(const S3Error& error, std::string_view request_id);

}  // namespace dodeca::s3
