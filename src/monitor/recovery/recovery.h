#pragma once

// Replaces a monitor group that has lost its majority. docs/monitor-recovery.md has the procedure
// and the reason why it is safe.

#include "monitor/state/monitor_state.h"
#include "rpc/rpc.h"
#include "runtime/disk.h"

namespace dodeca {

struct RecoveryOptions {
  ClusterCredentials credentials;
  MonitorInfo monitor;  // The new monitor. The recovery chooses its id.
  // Any one of these sources suffices to find the nodes.
  std::optional<MonitorState> backup;
  std::optional<MonitorState> survivor;  // From load_survivor_state.
  std::vector<Address> node_addresses;
  std::vector<Address> monitor_addresses;
  // Permits a recovery without access keys, if the nodes cannot decrypt them.
  bool may_discard_access_keys = false;
  // No running node is on an old copy of its disk or was declared lost, so 8 owners of each group
  // suffice instead of 10.
  bool trusts_disks = false;
  bool backup_lacks_access_keys = false;  // See Backup.
  ChangeOrigin origin;
};

struct RecoveryOutcome {
  MonitorId monitor_id{};
  Epoch found_epoch = 0;  // Of the newest committed map.
  Epoch epoch = 0;        // Of the recovered map.
  std::size_t informed_node_count = 0;
  std::vector<std::string> missing_nodes;
  bool is_rebalance_paused = false;
};

// Seals the nodes against the old monitors, makes the empty `directory` that of the new monitor and
// gives the recovered map to the nodes. Returns kUnsafe if the old monitors have a leader or too
// few nodes answer; nothing has then changed, unless the message says so. After any failure it can
// be repeated with an empty directory.
Task<Result<RecoveryOutcome>> recover_monitors(Runtime& runtime, Directory& directory,
                                               RecoveryOptions options);

}  // namespace dodeca
