#pragma once

#include "cluster/cluster_connection.h"
#include "s3/abandonment/write_requester.h"
#include "s3/authentication/authenticator.h"
#include "s3/reporting/access_log.h"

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
                                             WriteRequester& requester);

 private:
  Backend& backend_;
  ClusterConnection& connection_;
  std::string region_;
  Authenticator authenticator_{backend_};
};

// Their error document differs from that of S3.
HttpResponse format_identity_error(const S3Error& error, std::string_view request_id);

}  // namespace dodeca::s3
