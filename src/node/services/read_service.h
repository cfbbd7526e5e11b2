#pragma once

#include "node/services/service_context.h"

namespace dodeca {

// Serves the tags, records and blocks that gateways read.
class ReadService {
 public:
  explicit ReadService(const ServiceContext& node);

 private:
  // The server keeps the request until the handler ends.
  Task<Result<GetTagResponse>> handle_request(const GetTagRequest& request);
  Task<Result<ReadResponse>> handle_request(const ReadRequest& request);
  Task<Result<GetBlocksResponse>> handle_request(const GetBlocksRequest& request);
  TimePoint compute_deadline() const;

  const ServiceContext node_;
  TaskScope tasks_;
};

}  // namespace dodeca
