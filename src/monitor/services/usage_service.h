#pragma once

#include "common/metrics_writer.h"
#include "monitor/leader/leader_context.h"
#include "protocol/usage_protocol.h"

namespace dodeca {

// Sums the counters of one owner of each placement group, when it is asked. It stores nothing.
class UsageService {
 public:
  UsageService(LeaderContext& context, RpcClient& rpc_client)
      : context_(context), rpc_client_(rpc_client) {}

  Task<Result<UsageReport>> handle_request(GetBucketUsageRequest request);
  Task<Status> write_metrics(MetricsWriter& writer);

 private:
  Task<Result<BucketUsages>> collect_usage();

  LeaderContext& context_;
  RpcClient& rpc_client_;
  Semaphore collection_mutex_{1};
  Result<UsageReport> report_;
  TimePoint report_time_ = TimePoint::min();
};

}  // namespace dodeca
