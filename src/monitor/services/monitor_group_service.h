#pragma once

#include "map/machines.h"
#include "monitor/leader/lease_queue.h"

namespace dodeca {

// The leader's handlers of the requests that add or remove a monitor. The caller has confirmed the
// leadership.
class MonitorGroupService {
 public:
  MonitorGroupService(LeaderContext& context, const LeaseQueue& lease_queue)
      : context_(context), lease_queue_(lease_queue) {}

  Task<Result<ChangeResponse>> handle_request(AddMonitorRequest request);
  Task<Result<ChangeResponse>> handle_request(RemoveMonitorRequest request);

 private:
  Task<Result<ChangeResponse>> remove_monitor(RemoveMonitorRequest request);
  // Counts only the `monitors` that reply after the call, and that no roll is restarting.
  Task<Result<MonitorDecision>> evaluate_membership(std::vector<MonitorInfo> monitors);
  Task<Result<ChangeResponse>> change_monitors(Task<Status> change, ChangeOrigin origin,
                                               std::string message);
  Status validate_new_monitor(const AddMonitorRequest& request) const;

  LeaderContext& context_;
  const LeaseQueue& lease_queue_;
  Semaphore removal_permit_{1};
};

}  // namespace dodeca
