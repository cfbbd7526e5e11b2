#pragma once

#include "common/feature_version.h"
#include "common/ids.h"
#include "runtime/disk.h"

namespace dodeca {

struct MonitorIdentity {
  ClusterId cluster_id{};
  MonitorId id{};

  bool operator==(const MonitorIdentity&) const = default;
};

// Returns kNotFound if no monitor has used `directory`.
Task<Result<MonitorIdentity>> read_monitor_identity(Directory& directory);

// Writes `identity`, or checks that it is the stored one. Raft tolerates an old or empty log, but
// not the log of another cluster or member.
Task<Status> claim_monitor_directory(Directory& directory, MonitorIdentity identity);

// Returns the feature version that a release must support to open the claimed `directory`.
Task<Result<FeatureVersion>> read_monitor_directory_version(Directory& directory);
// Durably replaces that version.
Task<Status> write_monitor_directory_version(Directory& directory, MonitorIdentity identity,
                                             FeatureVersion version);

}  // namespace dodeca
