#pragma once

// Copies of the monitors' state outside of a running group.

#include "monitor/state/monitor_state.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace dodeca {

// For the leader. Returns the content of a backup file, which includes the S3 secret keys.
struct GetBackupRequest {
  static constexpr MethodId kMethod = MethodId::kGetBackup;
  struct Response {
    Epoch epoch = 0;
    Buffer content;
  };
};

// The format is "DODEBKUP", then one checksummed record with the cluster id and the state.
std::string encode_backup(ClusterId cluster_id, const MonitorState& state);
// Returns kCorruption for a damaged file, and kFailedPrecondition for that of another cluster.
Result<MonitorState> decode_backup(ClusterId cluster_id, std::string_view content);

// Applies the whole log of a stopped monitor. Its last entries may never have been committed.
Task<Result<MonitorState>> load_survivor_state(Runtime& runtime, Directory& directory,
                                               ClusterId cluster_id);

// Makes the empty `directory` that of the only monitor in the map of `state`.
Task<Status> restore_monitor_directory(Runtime& runtime, Directory& directory, ClusterId cluster_id,
                                       const MonitorState& state);

}  // namespace dodeca
