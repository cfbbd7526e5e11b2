#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/health_reporter.h"
#include "common/metrics_writer.h"
#include "monitor/status/cluster_overview.h"
#include "raft/raft_node.h"
#include "runtime/disk.h"

namespace dodeca {

struct MonitorOptions {
  MonitorId id{};
  Address listen_address;
  ClusterCredentials credentials;
  // The founding members, identical on all of them. A monitor that is not in this list waits until
  // an AddMonitorRequest adds it.
  std::vector<RaftMember> initial_members;
  // For tests: runs when this monitor has applied a committed map. May be empty.
  std::function<void(const ClusterMap&)> map_observer;
  // For tests: runs before each command of a committed batch. May be empty.
  std::function<void(const ClusterMap&)> command_observer;
  // A gateway that falls further behind validates each of its cached versions at the owners once.
  std::size_t announcement_capacity = 1 << 16;
  // For tests: the version at which a new cluster starts.
  FeatureVersion initial_feature_version = kLatestFeatureVersion;
  CertificateSource get_certificates;  // May be empty.
  // The files may be an old copy, so the acceptance of their history needs more nodes.
  bool has_copied_directory = false;
  // Runs on another thread when the nodes have accepted this monitor's history, and soon after each
  // later map. May be empty.
  std::function<void()> acceptance_observer;
};

// The monitor process. It serves protocol/monitor_protocol.h and protocol/admin_protocol.h.
// Destroying it without stop is a crash.
class Monitor {
 public:
  // Loads its state from `directory`, which is empty at the first start, and listens. The
  // references must outlive the monitor.
  static Task<Result<std::unique_ptr<Monitor>>> start(Runtime& runtime, Directory& directory,
                                                      MonitorOptions options);
  virtual ~Monitor() = default;

  // Completes when the monitor cannot continue: its disk failed, it cannot apply a log entry, or
  // its state differs from that of the majority.
  virtual Task<Error> wait_for_failure() = 0;
  // Stops serving requests. Everything that it has acknowledged is already durable.
  virtual Task<Status> stop() = 0;

  // The following methods require that stop has not been called.

  // Succeeds if this monitor has caught up and knows a leader.
  virtual Status check_readiness() const = 0;
  virtual void write_metrics(MetricsWriter& writer) const = 0;
  // Writes nothing unless this monitor leads. It then asks the nodes.
  virtual Task<Status> write_usage_metrics(MetricsWriter& writer) = 0;
  // Asks the leader, which may be this monitor.
  virtual Task<Result<ClusterOverview>> fetch_overview() = 0;
};

}  // namespace dodeca
