#pragma once

#include "monitor/leader/leader_context.h"

namespace dodeca {

// Keeps LeaderContext::bucket_usage current, and marks the buckets that have reached their quotas.
class QuotaService {
 public:
  QuotaService(LeaderContext& context, RpcClient& rpc_client)
      : context_(context), rpc_client_(rpc_client) {}

  // Never completes.
  Task<> run_surveys();
  // The caller has confirmed the leadership.
  Task<Result<BucketList>> handle_request(ListBucketsRequest request);
  Task<Result<BucketList>> handle_request(SetBucketQuotaRequest request);

 private:
  Status check_feature_version() const;
  Task<Status> update_usage();
  std::vector<Command> make_fullness_commands() const;

  LeaderContext& context_;
  RpcClient& rpc_client_;
  Semaphore update_mutex_{1};
};

}  // namespace dodeca
