#pragma once

#include "cluster/map_history.h"
#include "monitor/monitor_identity.h"
#include "protocol/upgrade_protocol.h"

namespace dodeca {

// Follows the feature version of the map: excludes older peers, and marks the monitor's directory.
class MonitorFeatureUpgrade {
 public:
  // `directory_version` is the result of read_monitor_directory_version.
  MonitorFeatureUpgrade(Runtime& runtime, RpcServer& server, RpcClient& client, MapHistory& history,
                        Directory& directory, MonitorIdentity identity,
                        FeatureVersion directory_version);

 private:
  Task<Result<GetFeatureSupportRequest::Response>> report_support(GetFeatureSupportRequest request);
  Task<Status> mark_directory(FeatureVersion version);
  Task<> mark_directory_until_durable(FeatureVersion version);

  Runtime& runtime_;
  RpcServer& server_;
  Directory& directory_;
  const MonitorIdentity identity_;
  FeatureVersion directory_version_;
  Semaphore directory_mutex_{1};
  TaskScope tasks_;
};

}  // namespace dodeca
