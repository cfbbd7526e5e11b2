#include "command/admin_client.h"
#include "common/log.h"
#include "common/units.h"
#include "config/cpu_affinity.h"
#include "daemon/daemon.h"
#include "daemon/gateway_process.h"
#include "daemon/resource_limits.h"
#include "runtime/linux/memory_file.h"
#include "s3/request/addressing.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMinBufferBytesPerThread = 1 << 20;
constexpr std::uint64_t kMaxDefaultCacheBytes = 8ULL << 30;
constexpr std::uint64_t kMaxDefaultBufferBytes = 2ULL << 30;
// While a gateway waits for its requests it accepts none, so the long one needs a load balancer.
constexpr Duration kBalancedDrainTimeout = 1h;
constexpr Duration kUnbalancedDrainTimeout = 20s;

Status validate_domain(const std::string& name) {
  if (s3::is_valid_host_name(name)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" must be a lowercase host name, without a scheme or a port", name);
}

Status validate_network(const std::string& text) {
  if (parse_ip_network(text)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "\"{}\" must be an IP address or a network, such as 10.0.0.0/24", text);
}

IpNetworks get_networks(const Arguments& arguments, const std::string& name) {
  IpNetworks networks;
  for (const std::string& text : arguments.get_list(name))
    networks.push_back(parse_ip_network(text).value());
  return networks;
}

Status validate_cache_size(const std::string& text) {
  if (text != "0") DODECA_RETURN_IF_ERROR(parse_size(text));
  return {};
}

// Unlike ValueType::kDuration, it accepts "0s".
Status validate_drain_delay(const std::string& text) {
  const Result<Duration> delay = parse_duration(text);
  DODECA_RETURN_IF_ERROR(delay);
  if (*delay <= 1h) return {};
  return make_error(ErrorCode::kInvalidArgument, "duration \"{}\" must be at most 1h", text);
}

Status validate_encryption(const Arguments& arguments) {
  if (arguments.is_specified("tls-key") || arguments.is_specified("allow-plain-http") ||
      arguments.get_address("listen").is_loopback()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "listen={} would send objects and presigned URLs over the network unencrypted; "
                    "set tls_certificate and tls_key, or allow_plain_http = true",
                    arguments.get_text("listen"));
}

std::shared_ptr<ObjectCache> create_cache(const Arguments& arguments) {
  const std::uint64_t capacity_bytes =
      arguments.is_specified("cache-size")
          ? parse_size(arguments.get_text("cache-size")).value_or(0)
          : std::min(get_memory_limit() / 8, kMaxDefaultCacheBytes);
  log_info("cache_size={}", format_size(capacity_bytes));
  // TLS reads the bytes, so it gains nothing from sendfile.
  if (capacity_bytes == 0 || arguments.is_specified("tls-key")) {
    return std::make_shared<ObjectCache>(capacity_bytes);
  }
  auto files = std::make_shared<MemoryFilePool>(capacity_bytes / ObjectCache::kMinLargeRowSize);
  return std::make_shared<ObjectCache>(
      capacity_bytes, std::bind_front(&MemoryFilePool::copy_bytes, std::move(files)));
}

// The result is null for plain HTTP.
Result<std::shared_ptr<ServerCertificate>> load_certificate(const Arguments& arguments) {
  if (!arguments.is_specified("tls-key")) return nullptr;
  return ServerCertificate::load(arguments.get_path("tls-certificate"),
                                 arguments.get_path("tls-key"), TlsVersion::k12,
                                 arguments.get_list("domain"));
}

Result<Report> run_gateway(const Arguments& arguments) {
  const Result<ClusterFile> cluster = prepare_daemon(arguments);
  DODECA_RETURN_IF_ERROR(cluster);
  const Address address = arguments.get_address("listen");
  GatewayOptions options{.connection = cluster->connection, .region = arguments.get_text("region")};
  options.connection.source_host = address.host;
  options.name = address.host == 0 ? fmt::format("{}:{}", get_host_name(), address.port)
                                   : format_address(address);
  options.domains = arguments.get_list("domain");
  const Result<std::shared_ptr<ServerCertificate>> certificate = load_certificate(arguments);
  DODECA_RETURN_IF_ERROR(certificate);
  options.origin = {*certificate != nullptr, get_networks(arguments, "forwarded-for-from")};
  std::vector<int> cpus = list_allowed_cpus();
  // The plan fills half of shared CPUs. More threads than the quota would use it up and all stall.
  if (!arguments.is_specified("cpus"))
    cpus.resize(std::min<std::uint64_t>(cpus.size(), get_cpu_limit() * 2));
  const GatewayThreadPlan threads = plan_gateway_threads(
      cpus, arguments.is_specified("cpus"),
      arguments.is_specified("threads") ? std::optional(arguments.get_count("threads"))
                                        : std::nullopt);
  const std::size_t thread_count = threads.event_loops.size();
  const std::uint64_t buffer_bytes = arguments.is_specified("buffer-memory")
                                         ? arguments.get_size("buffer-memory")
                                         : std::min(get_memory_limit() / 4, kMaxDefaultBufferBytes);
  log_info("buffer_memory={}", format_size(buffer_bytes));
  options.max_buffered_bytes = buffer_bytes / thread_count;
  options.max_connection_count = std::min<std::uint64_t>(
      options.max_connection_count,
      compute_connection_limit(get_memory_limit(), buffer_bytes) / thread_count);
  if (options.max_buffered_bytes < kMinBufferBytesPerThread) {
    return make_error(
        ErrorCode::kInvalidArgument, "buffer-memory={} must be at least {} for each of threads={}",
        format_size(buffer_bytes), format_size(kMinBufferBytesPerThread), thread_count);
  }
  const auto monitoring =
      make_monitoring_options(arguments, *cluster, "gateway", format_address(address));
  DODECA_RETURN_IF_ERROR(monitoring);
  Result<std::shared_ptr<AccessLogFile>> access_log;
  if (arguments.is_specified("access-log"))
    access_log = AccessLogFile::open(arguments.get_path("access-log"));
  DODECA_RETURN_IF_ERROR(access_log);
  options.cache = create_cache(arguments);
  // Without a health endpoint, no load balancer can notice the drain.
  const bool has_delay = monitoring->listen_address || arguments.is_specified("drain-delay");
  const Duration drain_delay = has_delay ? arguments.get_duration("drain-delay") : 0s;
  Duration drain_timeout = drain_delay > 0s ? kBalancedDrainTimeout : kUnbalancedDrainTimeout;
  if (arguments.is_specified("drain-timeout"))
    drain_timeout = arguments.get_duration("drain-timeout");
  return report_exit(
      "gateway",
      run_gateway_process({.listen_address = address,
                           .threads = threads,
                           .certificate = *certificate,
                           .gateway = std::move(options),
                           .monitoring = *monitoring,
                           .drain_delay = drain_delay,
                           .drain_timeout = drain_timeout,
                           .access_log = *access_log,
                           .protocol_proxies = get_networks(arguments, "proxy-protocol-from")}));
}

}  // namespace

Commands make_gateway_commands() {
  Command command = make_daemon_command(
      "gateway run", "Run an S3 gateway in the foreground",
      "--cluster-file /etc/dodeca/cluster.toml --listen 10.0.0.5:9000 --tls-certificate "
      "/etc/dodeca/s3.crt --tls-key /etc/dodeca/s3.key",
      {{"listen", ValueType::kAddress, "The address of the S3 endpoint", Occurrence::kRequired},
       {"threads", ValueType::kCount,
        "Event loops (default: 3/4 of --cpus, else 3/8 of the cores and at most 12)",
        Occurrence::kOptional, "", 256},
       {.name = "tls-certificate",
        .type = ValueType::kPath,
        .description = "Serve HTTPS with this PEM chain; reloaded when it changes",
        .required_parameters = {"tls-key"}},
       {.name = "tls-key",
        .type = ValueType::kPath,
        .description = "The PEM private key of the certificate",
        .required_parameters = {"tls-certificate"}},
       {"allow-plain-http", ValueType::kFlag, "Without a certificate, serve HTTP beyond loopback"},
       {.name = "domain",
        .description = "A host name of the endpoint; BUCKET.DOMAIN addresses a bucket",
        .occurrence = Occurrence::kRepeated,
        .validate = validate_domain},
       {.name = "proxy-protocol-from",
        .description = "A proxy, or a network of them, whose connections begin with a PROXY header",
        .occurrence = Occurrence::kRepeated,
        .validate = validate_network},
       {.name = "forwarded-for-from",
        .description = "An HTTP proxy, or a network of them, whose X-Forwarded-For is trusted",
        .occurrence = Occurrence::kRepeated,
        .validate = validate_network},
       {"access-log", ValueType::kPath, "Append a JSON line for each S3 request to this file"},
       {"buffer-memory", ValueType::kSize,
        "Bound on the request buffers of all threads (default: 1/4 of the memory, at most 2GiB)"},
       {.name = "cache-size",
        .description = "Bound on the object cache; 0 turns it off (default: 1/8 of the memory, "
                       "at most 8GiB)",
        .validate = validate_cache_size},
       {.name = "drain-delay",
        .description = "After SIGTERM, fail /health/ready but serve for this time",
        .default_value = "5s",
        .validate = validate_drain_delay},
       {"drain-timeout", ValueType::kDuration,
        "Then wait this long for the running requests (default: 1h with a drain delay, else 20s)"},
       {"region", ValueType::kName, "The S3 region", Occurrence::kOptional, "us-east-1"}},
      run_gateway);
  command.validate = validate_encryption;
  return {command};
}

}  // namespace dodeca
