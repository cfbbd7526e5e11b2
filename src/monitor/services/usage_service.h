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
  // For the dashboard, which must not wait for nodes that are stalled. It may return an earlier
  // report.
  Task<std::optional<UsageReport>> find_recent_report();
  // Returns ClusterOverview::exhausted_quotas.
  std::set<std::string> list_exhausted_quotas(const UsageReport& report) const;
  Task<Status> write_metrics(MetricsWriter& writer);

 private:
  Task<Result<BucketUsages>> collect_usage();
  Task<> update_report();
  // Starts an update if the report is old, and returns whether one is running.
  bool request_update();

  LeaderContext& context_;
  RpcClient& rpc_client_;
  bool is_updating_ = false;
  Result<UsageReport> report_;
  TimePoint report_time_ = TimePoint::min();
  Notifier updated_;
  TaskScope tasks_;
};

}  // namespace dodeca
