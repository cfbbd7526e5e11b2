#include "daemon/monitoring/monitoring_server.h"

#include <openssl/sha.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "common/log.h"
#include "common/version.h"
#include "daemon/monitoring/dashboard_script.h"
#include "http/text.h"
#include "runtime/linux/loop_monitor.h"
#include "runtime/linux/tls_stream.h"
#include "s3/checksum/digest.h"

namespace dodeca {
namespace {

constexpr std::string_view kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";
constexpr std::size_t kMaxConnectionCount = 64;

std::string make_content_security_policy() {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(kDashboardScript.data()), kDashboardScript.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return fmt::format(
      "default-src 'none'; style-src 'unsafe-inline'; img-src data:; script-src 'sha256-{}'; "
      "connect-src 'self'; frame-ancestors 'none'",
      encode_base64(digest));
}

HttpResponse make_response(int status, std::string body,
                           std::string_view content_type = "text/plain; charset=utf-8") {
  HttpResponse response(status);
  response.add_header("Content-Type", content_type);
  response.add_header("Cache-Control", "no-store");
  response.add_header("X-Content-Type-Options", "nosniff");
  static const std::string kPolicy = make_content_security_policy();
  response.add_header("Content-Security-Policy", kPolicy);
  response.content_length = body.size();
  response.body = {Buffer(std::move(body))};
  return response;
}

HttpResponse make_health_response(const Status& status) {
  return status ? make_response(200, "ok\n") : make_response(503, status.error().message + '\n');
}

// Accepts a bearer token, or the password of basic authentication with any user name.
std::string parse_token(std::string_view authorization) {
  const std::string scheme = convert_to_lowercase(take_token(authorization, ' '));
  if (scheme == "bearer") return std::string(authorization);
  const std::string credentials = decode_base64(authorization).value_or("");
  const std::size_t separator = credentials.find(':');
  return scheme == "basic" && separator != credentials.npos ? credentials.substr(separator + 1)
                                                            : "";
}

void write_process_metrics(WallTime start_time, MetricsWriter& writer) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  writer.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                     usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
                         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6);
  std::uint64_t page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
  writer.add_gauge("process_resident_memory_bytes", "Resident memory.",
                   resident_page_count * getpagesize());
  writer.add_gauge("process_start_time_seconds", "Start time, in seconds since 1970.",
                   convert_to_float_seconds(start_time.time_since_epoch()));
  const LoopMonitor::Stalls stalls = LoopMonitor::get_stalls();
  writer.add_counter("dodeca_event_loop_stalls_total",
                     "Iterations of an event loop that took over 2 ms of CPU time.", stalls.count);
  writer.add_counter("dodeca_event_loop_stall_seconds_total", "CPU time of those iterations.",
                     convert_to_float_seconds(stalls.total_cpu_time));
  writer.add_gauge("dodeca_event_loop_max_stall_seconds", "CPU time of the longest one.",
                   convert_to_float_seconds(stalls.max_cpu_time));
}

}  // namespace

std::vector<Parameter> make_monitoring_parameters() {
  return {{"monitoring-listen", ValueType::kAddress,
           "Serve health checks and metrics here; a monitor also serves the dashboard"},
          {.name = "monitoring-certificate",
           .type = ValueType::kPath,
           .description =
               "Serve them over TLS 1.3 with this PEM chain; metrics need it beyond loopback",
           .required_parameters = {"monitoring-key", "monitoring-listen"}},
          {.name = "monitoring-key",
           .type = ValueType::kPath,
           .description = "The PEM private key of that certificate",
           .required_parameters = {"monitoring-certificate"}}};
}

Result<MonitoringOptions> parse_monitoring_options(const Arguments& arguments) {
  MonitoringOptions options;
  const bool has_key = arguments.is_specified("monitoring-key");
  if (arguments.is_specified("monitoring-listen")) {
    options.listen_address = arguments.get_address("monitoring-listen");
  }
  if (!has_key) return options;
  const auto certificate =
      ServerCertificate::load(arguments.get_path("monitoring-certificate"),
                              arguments.get_path("monitoring-key"), TlsVersion::k13);
  DODECA_RETURN_IF_ERROR(certificate);
  options.certificate = *certificate;
  return options;
}

CertificateSource make_certificate_source(Runtime& runtime, const MonitoringOptions& options,
                                          std::shared_ptr<ServerCertificate> client_certificate) {
  return [&runtime, monitoring = options.certificate, client = std::move(client_certificate)] {
    std::vector<CertificateValidity> validities;
    for (const auto& [certificate, serves_clients] :
         {std::pair(monitoring, false), {client, true}}) {
      if (!certificate) continue;
      const auto [start_time, expiry_time] = certificate->get_validity(runtime.get_time());
      validities.push_back(
          {start_time, expiry_time, serves_clients, certificate->get_reload_error()});
    }
    return validities;
  };
}

Result<std::unique_ptr<MonitoringServer>> MonitoringServer::start(Runtime& runtime,
                                                                  MonitoringOptions options) {
  if (!options.listen_address) return nullptr;
  const std::string address = format_address(*options.listen_address);
  auto listener = runtime.get_network().listen(*options.listen_address, {});
  if (!listener) {
    return make_error(listener.error().code, "monitoring_listen={}: {}", address,
                      listener.error().message);
  }
  if (options.certificate) {
    *listener = create_tls_listener(runtime, std::move(*listener), options.certificate);
  } else if (!options.listen_address->is_loopback()) {
    log_warning("monitoring_listen={} serves only health checks without monitoring_certificate",
                address);
  }
  return std::make_unique<MonitoringServer>(runtime, std::move(*listener), std::move(options));
}

MonitoringServer::MonitoringServer(Runtime& runtime, std::unique_ptr<Listener> listener,
                                   MonitoringOptions options)
    : options_(std::move(options)),
      start_time_(runtime.get_wall_time()),
      // Silent connections must not delay a health check.
      server_(runtime, std::move(listener), *this, kMaxConnectionCount, /*min_idle_time=*/0s) {}

Task<HttpResponse> MonitoringServer::handle_request(const HttpRequest& request,
                                                    HttpExchange& exchange) {
  // OPTIONS is the default method of HAProxy's health checks.
  if (request.method != "GET" && request.method != "HEAD" && request.method != "OPTIONS") {
    HttpResponse response = make_response(405, "this endpoint is read-only\n");
    response.add_header("Allow", "GET, HEAD, OPTIONS");
    co_return response;
  }
  const std::string_view path = request.target.substr(0, request.target.find('?'));
  const bool checks_writes = path == "/health/writable" && sources_.check_writes;
  if (path == "/health/live" || path == "/health/ready" || checks_writes) {
    Status status;
    if (path != "/health/live") status = co_await check_readiness();
    if (status && checks_writes) status = co_await sources_.check_writes();
    exchange.set_replaceable(true);  // The client has shown no token.
    co_return make_health_response(status);
  }
  if (path != "/metrics" && (path != "/" || !sources_.render_dashboard) &&
      (path != "/usage" || !sources_.write_usage_metrics)) {
    co_return make_response(404, "try /health/ready or /metrics; monitors serve the dashboard\n");
  }
  if (std::optional<HttpResponse> refusal = refuse_viewer(request)) co_return std::move(*refusal);
  if (path == "/metrics") co_return co_await serve_metrics();
  if (path == "/usage") co_return co_await serve_usage();
  co_return make_response(200, co_await sources_.render_dashboard(), "text/html; charset=utf-8");
}

HttpResponse MonitoringServer::handle_error(HttpError /*error*/, HttpExchange& /*exchange*/) {
  return make_response(400, "malformed request\n");
}

Task<Status> MonitoringServer::check_readiness() {
  if (!sources_.check_readiness) co_return make_error(ErrorCode::kUnavailable, "starting");
  co_return co_await sources_.check_readiness();
}

std::optional<HttpResponse> MonitoringServer::refuse_viewer(const HttpRequest& request) const {
  // This precedes the challenge, so that a browser never sends the token unencrypted.
  if (!options_.certificate && !options_.listen_address->is_loopback()) {
    return make_response(403, "beyond loopback, this path needs monitoring_certificate\n");
  }
  const std::string token = parse_token(request.find_header("authorization").value_or(""));
  for (const std::string& viewer_token : options_.viewer_tokens) {
    if (s3::is_equal_in_constant_time(token, viewer_token)) return std::nullopt;
  }
  HttpResponse response =
      make_response(401, "the password or bearer token is the output of: dodeca viewer-token\n");
  response.add_header("WWW-Authenticate", "Basic realm=\"Dodeca\"");
  return response;
}

Task<HttpResponse> MonitoringServer::serve_metrics() {
  MetricsWriter writer;
  writer.add_gauge(
      "dodeca_process_info", "The role, name and version of the process.", 1,
      {{"role", options_.role}, {"name", options_.name}, {"version", get_release_version()}});
  write_process_metrics(start_time_, writer);
  writer.add_gauge("dodeca_ready", "Whether /health/ready succeeds.",
                   (co_await check_readiness()).has_value(), {{"role", options_.role}});
  if (sources_.write_metrics) {
    const Status status = co_await sources_.write_metrics(writer);
    if (!status) co_return make_health_response(status);
  }
  co_return make_response(200, writer.format_text(), kMetricsContentType);
}

Task<HttpResponse> MonitoringServer::serve_usage() {
  MetricsWriter writer;
  const Status status = co_await sources_.write_usage_metrics(writer);
  if (!status) co_return make_health_response(status);
  co_return make_response(200, writer.format_text(), kMetricsContentType);
}

}  // namespace dodeca
