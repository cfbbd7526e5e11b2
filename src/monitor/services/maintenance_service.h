#pragma once

#include "monitor/leader/lease_queue.h"

namespace dodeca {

// The leader's handlers of the maintenance requests. The caller has confirmed the leadership.
class MaintenanceService {
 public:
  MaintenanceService(LeaderContext& context, FailureDetector& detector, LeaseQueue& queue)
      : context_(context), detector_(detector), queue_(queue) {}

  Task<Result<MaintenanceResponse>> handle_request(CheckMaintenanceRequest request);
  Task<Result<MaintenanceResponse>> handle_request(RequestMaintenanceRequest request);
  Task<Result<EmptyResponse>> handle_request(RenewMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ExtendMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ReleaseMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ListMaintenanceRequest request);
  Task<Result<GetNodeProgressRequest::Response>> handle_request(GetNodeProgressRequest request);

 private:
  LeaderContext& context_;
  FailureDetector& detector_;
  LeaseQueue& queue_;
};

}  // namespace dodeca
