#pragma once

#include "monitor/state/monitor_state.h"
#include "raft/raft_node.h"

namespace dodeca {

// Served by every monitor.
struct GetStateHashRequest {
  static constexpr MethodId kMethod = MethodId::kGetStateHash;
  struct Response {
    std::uint64_t applied_index = 0;
    std::string release_version;  // Another release may serialize more fields.
    std::uint32_t hash = 0;
  };
};

// Detects that the same log has given this monitor another state than the other monitors.
class StateComparison {
 public:
  StateComparison(Runtime& runtime, RpcServer& server, RpcClient& client, const RaftNode& raft,
                  const MonitorState& state, MonitorId id);

  // Completes when a majority of the voters agree on another hash. The majority thus keeps running.
  Task<Error> wait_for_divergence();

 private:
  using StateHash = GetStateHashRequest::Response;

  const StateHash& get_state_hash();
  Task<Result<StateHash>> serve_request() { co_return get_state_hash(); }
  Task<Status> compare_with_voters();

  Runtime& runtime_;
  RpcClient& client_;
  const RaftNode& raft_;
  const MonitorState& state_;
  const MonitorId id_;
  StateHash cached_hash_;
  TaskScope tasks_;
};

}  // namespace dodeca
