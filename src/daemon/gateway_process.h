#pragma once

#include "daemon/access_log_file.h"
#include "daemon/gateway_threads.h"
#include "daemon/monitoring/monitoring_server.h"
#include "s3/gateway.h"

namespace dodeca {

struct GatewayProcessOptions {
  Address listen_address;
  GatewayThreadPlan threads;
  std::shared_ptr<ServerCertificate> certificate;  // Null for plain HTTP.
  GatewayOptions gateway;
  MonitoringOptions monitoring;
  Duration drain_delay{};
  Duration drain_timeout{};
  std::shared_ptr<AccessLogFile> access_log;  // May be null.
  IpNetworks protocol_proxies;                // See create_proxy_listener.
};

// Runs one Gateway per thread until SIGTERM. Then it reports that it is not ready, serves for
// another drain_delay, closes its listener, and waits up to drain_timeout for the running requests.
Status run_gateway_process(const GatewayProcessOptions& options);

}  // namespace dodeca
