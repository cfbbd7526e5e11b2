#pragma once

// Copies of the monitors' state outside of a running group.

#include "monitor/state/monitor_state.h"
#include "rpc/rpc.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace dodeca {

// For the leader. Returns the result of encode_backup, which only encrypt_backup may write to a
// file.
struct GetBackupRequest {
  static constexpr MethodId kMethod = MethodId::kGetBackup;
  struct Response {
    Epoch epoch = 0;
    Buffer content;
  };
};

struct Backup {
  MonitorState state;
  bool lacks_access_keys = false;  // They are encrypted with another cluster secret.
};

// The format is "DODEBKUP", then one checksummed record with the cluster id and the state. The
// access keys are in clear text.
std::string encode_backup(ClusterId cluster_id, const MonitorState& state);
// The same with encrypted access keys. The rest stays readable without the cluster secret.
std::string encrypt_backup(Runtime& runtime, const ClusterCredentials& credentials,
                           MonitorState state);
// Returns kCorruption for a damaged file, and kFailedPrecondition for that of another cluster.
Result<Backup> decode_backup(const ClusterCredentials& credentials, std::string_view content);

// Applies the whole log of a stopped monitor. Its last entries may never have been committed.
Task<Result<MonitorState>> load_survivor_state(Runtime& runtime, Directory& directory,
                                               ClusterId cluster_id);

// Makes the empty `directory` that of the only monitor in the map of `state`.
Task<Status> restore_monitor_directory(Runtime& runtime, Directory& directory, ClusterId cluster_id,
                                       const MonitorState& state);

}  // namespace dodeca
