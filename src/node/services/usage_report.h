#pragma once

#include "node/shard_table.h"
#include "protocol/usage_protocol.h"

namespace dodeca {

Task<Result<GetUsageRequest::Response>> report_usage(const Store& store, ShardTable& table,
                                                     GetUsageRequest request);

}  // namespace dodeca
