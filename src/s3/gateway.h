#pragma once

#include <memory>
#include <string>

#include "cluster/client_traffic.h"
#include "object/cache/object_cache.h"
#include "runtime/network.h"
#include "s3/limits/rate_limiter.h"
#include "s3/reporting/access_log.h"

namespace dodeca {

struct GatewayOptions {
  ConnectionOptions connection;
  std::string region = "us-east-1";
  std::vector<std::string> domains;    // See parse_host_bucket.
  std::shared_ptr<ObjectCache> cache;  // Shared by the threads. May be null.
  // See WitnessOptions. Required if threads share `cache`.
  std::function<void(std::function<void()>)> post_callback;
  std::string name;             // In `dodeca status`.
  bool expires_uploads = true;  // One thread of a process suffices.
  // Both limits apply to one Gateway, that is, to one thread.
  std::size_t max_connection_count = 16384;
  std::size_t max_buffered_bytes = 1 << 30;
  s3::OriginOptions origin;
  // The copies of the options share it, and so do the threads.
  std::shared_ptr<s3::RateLimiter> rate_limiter = std::make_shared<s3::RateLimiter>();
  std::shared_ptr<s3::AccessLog> access_log;  // Shared by the threads. May be null.
};

struct GatewayMetrics {
  ClientTraffic traffic;  // Since the start.
  std::size_t connection_count = 0;
  Epoch map_epoch = 0;
};

// One thread's S3 server. It owns its ClusterConnection and ObjectClient. A process runs one per
// thread, on listeners that share an address. Destroying it closes its connections at once.
class Gateway {
 public:
  // Starts to accept connections. `runtime` must outlive the gateway.
  Gateway(Runtime& runtime, std::unique_ptr<Listener> listener, GatewayOptions options);
  ~Gateway();

  GatewayMetrics get_metrics() const;
  // Succeeds once it has a map with an active placement. Reads need no monitor after that.
  Status check_readiness() const;
  // Succeeds if it reaches a majority of the monitors, as every write must.
  Task<Status> check_majority();

  // Makes the next response of each open connection its last.
  void disable_keep_alive();
  void enable_keep_alive();
  // Closes the listener and the idle connections, and waits up to `timeout` for the running
  // requests. See HttpServer::stop.
  Task<> stop(Duration timeout, bool has_load_balancer);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace dodeca
