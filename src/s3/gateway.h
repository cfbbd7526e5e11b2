#pragma once

#include <memory>
#include <string>

#include "client/cluster_connection.h"
#include "client/object_cache.h"
#include "runtime/network.h"

namespace dodeca {

struct GatewayOptions {
  ConnectionOptions connection;
  std::string region = "us-east-1";
  std::vector<std::string> domains;    // See parse_host_bucket.
  std::shared_ptr<ObjectCache> cache;  // Shared by the threads. May be null.
  // Both limits apply to one Gateway, that is, to one thread.
  std::size_t max_connection_count = 4096;
  std::size_t max_buffered_bytes = 1 << 30;
};

// One thread's S3 server. It owns its ClusterConnection and ObjectClient. A process runs one per
// thread, on listeners that share an address. Destroying it closes its connections at once.
class Gateway {
 public:
  // Starts to accept connections. `runtime` must outlive the gateway.
  Gateway(Runtime& runtime, std::unique_ptr<Listener> listener, GatewayOptions options);
  ~Gateway();

  // Closes the listener and the idle connections, and waits for the running requests, for at most
  // 10 s.
  Task<> stop();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace dodeca
