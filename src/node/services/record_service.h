#pragma once

#include "node/background/garbage_collector.h"
#include "node/reconciliation/saved_key_log.h"
#include "node/services/latest_versions.h"

namespace dodeca {

// Serves the requests of protocol/reconciliation_protocol.h and protocol/version_protocol.h.
class RecordService {
 public:
  RecordService(RpcServer& server, Runtime& runtime, Store& store, ShardTable& table,
                GarbageCollector& collector, RecentRemovals& removals);

 private:
  Result<ShardSummary> execute_request(ShardState& shard, const GetSummaryRequest& request);
  Result<ListChildrenResponse> execute_request(ShardState& shard,
                                               const ListChildrenRequest& request);
  Result<std::vector<WriteSummary>> execute_request(ShardState& shard,
                                                    const ListWritesRequest& request);
  Result<GetWritesResponse> execute_request(ShardState& shard, const GetWritesRequest& request);
  Result<GetSuccessorsResponse> execute_request(ShardState& shard,
                                                const GetSuccessorsRequest& request);
  Result<FindLatestVersionResponse> execute_request(ShardState& shard,
                                                    const FindLatestVersionRequest& request);
  Result<std::optional<StoredWrite>> find_successor(ShardId shard, const ObjectKey& key);

  template <class Request>
  Task<Result<typename Request::Response>> handle_request(Request request);

  Runtime& runtime_;
  Store& store_;
  ShardTable& table_;
  GarbageCollector& collector_;
  SavedKeyLog saved_keys_;
  RecentRemovals& removals_;
  TaskScope tasks_;
};

}  // namespace dodeca
