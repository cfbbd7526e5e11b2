#pragma once

#include "node/background/garbage_collector.h"
#include "node/reconciliation/saved_key_log.h"
#include "node/services/service_context.h"

namespace dodeca {

// Serves the requests of protocol/reconciliation_protocol.h.
class RecordService {
 public:
  RecordService(const ServiceContext& node, GarbageCollector& collector);

 private:
  Result<ShardSummary> execute_request(ShardState& shard, const GetSummaryRequest& request);
  Result<ListChildrenResponse> execute_request(ShardState& shard,
                                               const ListChildrenRequest& request);
  Result<std::vector<WriteSummary>> execute_request(ShardState& shard,
                                                    const ListWritesRequest& request);
  Result<GetWritesResponse> execute_request(ShardState& shard, const GetWritesRequest& request);
  Result<GetSuccessorsResponse> execute_request(ShardState& shard,
                                                const GetSuccessorsRequest& request);
  // Puts the removal of its version before a `record` from before the checkpoint's horizon.
  Status append_record(ShardId shard, WriteRecord record, std::vector<WriteRecord>& records);
  Result<std::optional<StoredWrite>> find_successor(ShardId shard, const ObjectKey& key);

  template <class Request>
  Task<Result<typename Request::Response>> handle_request(Request request);

  const ServiceContext node_;
  GarbageCollector& collector_;
  SavedKeyLog saved_keys_;
  TaskScope tasks_;
};

}  // namespace dodeca
