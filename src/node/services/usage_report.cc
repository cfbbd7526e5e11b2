#include "node/services/usage_report.h"

namespace dodeca {

Task<Result<GetUsageRequest::Response>> report_usage(const Store& store, ShardTable& table,
                                                     GetUsageRequest request) {
  GetUsageRequest::Response response;
  for (const GroupId group : request.groups) {
    const ShardState* shard = table.find_state(group);
    if (shard == nullptr || !shard->is_synced() || !store.add_bucket_usage(group, response.usage)) {
      response.omitted_groups.push_back(group);
    }
  }
  co_return response;
}

}  // namespace dodeca
