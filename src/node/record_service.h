#pragma once

#include "node/reconciliation_protocol.h"
#include "node/shard_table.h"

namespace dodeca {

// Serves the requests of node/reconciliation_protocol.h.
class RecordService {
 public:
  RecordService(RpcServer& server, Store& store, ShardTable& table);

 private:
  Result<ShardSummary> execute_request(ShardState& shard, const GetSummaryRequest& request);
  Result<std::vector<RangeSummary>> execute_request(ShardState& shard,
                                                    const ListChildrenRequest& request);
  Result<std::vector<WriteSummary>> execute_request(ShardState& shard,
                                                    const ListLeafRequest& request);
  Result<GetWritesResponse> execute_request(ShardState& shard, const GetWritesRequest& request);

  template <class Request>
  Task<Result<typename Request::Response>> handle_request(Request request);
  template <class... Requests>
  void register_handlers(RpcServer& server);

  Store& store_;
  ShardTable& table_;
  TaskScope tasks_;
};

}  // namespace dodeca
