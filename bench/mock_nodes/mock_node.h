#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca::bench {

// The control-plane half of a storage node: it has its own connections, map subscription and copy
// of the map, registers and sends heartbeats. It has no disk, so it completes a barrier at once and
// never completes a move.
class MockNode {
 public:
  // Serves the map on `server`. Calls `map_observer` with the epoch of each
  // map that it has applied.
  MockNode(Runtime& runtime, ConnectionOptions options, std::unique_ptr<RpcServer> server,
           std::string name, std::string rack, std::function<void(Epoch)> map_observer);

 private:
  Task<> run_session();
  Task<NodeId> register_start();
  bool has_progress(const HeartbeatRequest& last_heartbeat) const;

  Runtime& runtime_;
  ClusterConnection connection_;
  std::unique_ptr<RpcServer> server_;
  RegisterNodeRequest registration_;
  TaskScope scope_;
};

}  // namespace dodeca::bench
