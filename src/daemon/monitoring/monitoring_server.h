#pragma once

// The HTTP endpoint of a daemon for load balancers, Prometheus and the dashboard. See
// docs/monitoring.md.

#include "cluster/health_reporter.h"
#include "common/metrics_writer.h"
#include "config/parameters.h"
#include "http/http_server.h"
#include "runtime/linux/server_certificate.h"

namespace dodeca {

struct MonitoringOptions {
  std::optional<Address> listen_address;  // Empty for no endpoint.
  // Null for plain HTTP, over which an address that is not loopback serves only the health checks.
  std::shared_ptr<ServerCertificate> certificate;
  std::vector<std::string> viewer_tokens;
  std::string role;
  std::string name;
};

// The parameters that every daemon has for its endpoint.
std::vector<Parameter> make_monitoring_parameters();
// Sets the address and the certificate.
Result<MonitoringOptions> parse_monitoring_options(const Arguments& arguments);
// Covers the certificate of `options` and `client_certificate`, either of which may be null.
CertificateSource make_certificate_source(
    Runtime& runtime, const MonitoringOptions& options,
    std::shared_ptr<ServerCertificate> client_certificate = {});

// The error of a check is public. An empty function is a path that does not exist.
struct MonitoringSources {
  std::function<Task<Status>()> check_readiness;
  std::function<Task<Status>()> check_writes;
  std::function<Task<Status>(MetricsWriter&)> write_metrics;
  // Unlike the others, these name buckets and users.
  std::function<Task<Status>(MetricsWriter&)> write_usage_metrics;
  std::function<Task<std::string>()> render_dashboard;
};

class MonitoringServer final : private HttpHandler {
 public:
  // The result is null without a listen address. `runtime` must outlive the server.
  static Result<std::unique_ptr<MonitoringServer>> start(Runtime& runtime,
                                                         MonitoringOptions options);
  MonitoringServer(Runtime& runtime, std::unique_ptr<Listener> listener, MonitoringOptions options);

  // Until this call, the process is live and not ready. The sources must outlive the server.
  void set_sources(MonitoringSources sources) { sources_ = std::move(sources); }

 private:
  Task<HttpResponse> handle_request(const HttpRequest& request, HttpExchange& exchange) override;
  HttpResponse handle_error(HttpError error, HttpExchange& exchange) override;
  Task<HttpResponse> serve_metrics();
  Task<HttpResponse> serve_usage();
  Task<Status> check_readiness();
  std::optional<HttpResponse> refuse_viewer(const HttpRequest& request) const;

  const MonitoringOptions options_;
  const WallTime start_time_;
  MonitoringSources sources_;
  HttpServer server_;
};

}  // namespace dodeca
