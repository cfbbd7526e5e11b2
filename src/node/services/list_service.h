#pragma once

#include "node/services/service_context.h"
#include "protocol/expiry_protocol.h"
#include "protocol/list_protocol.h"
#include "protocol/multipart_protocol.h"
#include "protocol/time_protocol.h"

namespace dodeca {

// Serves the listings of objects, uploads, parts and staged expiries.
class ListService {
 public:
  explicit ListService(const ServiceContext& node);

 private:
  // Bounds the steps in one iteration of the event loop, and with that the delay of a heartbeat.
  static constexpr std::size_t kMaxRunningScanCount = 16;

  // Answers for the groups that the node owns and has synced, in bounded steps. Returns kOverloaded
  // if it has waited too long for a unit of running_scans_.
  Task<Result<ListResponse>> handle_request(const ListRequest& request);
  Task<Result<GetWallTimeRequest::Response>> handle_request(const GetWallTimeRequest& request);
  Task<Result<ListPartsResponse>> handle_request(const ListPartsRequest& request);
  Task<Result<StagedExpiriesResponse>> handle_request(const ListStagedExpiriesRequest& request);

  const ServiceContext node_;
  Semaphore running_scans_{kMaxRunningScanCount};
  TaskScope tasks_;
};

}  // namespace dodeca
