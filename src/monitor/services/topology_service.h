#pragma once

#include "monitor/leader/move_scheduler.h"

namespace dodeca {

// Returns the power of two that is closest to 200 slots per node, and at least 256.
std::uint32_t get_default_group_count(std::size_t node_count);

// The leader's handlers of the requests that change the placement or the nodes. The caller has
// confirmed the leadership.
class TopologyService {
 public:
  TopologyService(LeaderContext& context, const FailureDetector& detector,
                  const MoveScheduler& move_scheduler)
      : context_(context), detector_(detector), move_scheduler_(move_scheduler) {}

  Task<Result<InitializePlacementRequest::Response>> handle_request(
      InitializePlacementRequest request);
  Task<Result<RebalancePlan>> handle_request(PlanRebalanceRequest request);
  Task<Result<RebalanceStatus>> handle_request(ControlRebalanceRequest request);
  Task<Result<RebalanceStatus>> handle_request(ThrottleRebalanceRequest request);
  Task<Result<RebalanceStatus>> handle_request(GetRebalanceStatusRequest request);
  Task<Result<ChangeResponse>> handle_request(ChangeNodeRequest request);
  Task<Result<ChangeResponse>> handle_request(RenameRackRequest request);
  Task<Result<ChangeResponse>> handle_request(AcceptLossRequest request);

 private:
  Task<Result<RebalanceStatus>> commit_rebalance_command(Command command, ChangeOrigin origin);
  // Waits until each node with a recent heartbeat has received its current share of the throttle.
  Task<> wait_for_heartbeat_replies();
  Task<Result<ChangeResponse>> commit_change(std::vector<Command> commands, ChangeOrigin origin,
                                             std::string message);
  // `subject` is "Node NAME" or "Rack NAME".
  Task<Result<ChangeResponse>> drain_nodes(NodeSet nodes, std::string subject, bool is_draining,
                                           ChangeOrigin origin);
  Task<Result<ChangeResponse>> remove_node(NodeId node, ChangeOrigin origin);
  Task<Result<ChangeResponse>> declare_node_lost(NodeId node, bool may_share_rack,
                                                 ChangeOrigin origin);

  LeaderContext& context_;
  const FailureDetector& detector_;
  const MoveScheduler& move_scheduler_;
  // Held from a plan until its commit. A concurrent plan would lack this one's drain, and replace
  // it.
  Semaphore planning_mutex_{1};
};

}  // namespace dodeca
