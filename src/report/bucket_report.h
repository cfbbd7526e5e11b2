#pragma once

#include "protocol/usage_protocol.h"
#include "report/report.h"

namespace dodeca {

Report make_bucket_report(const BucketList& list);
// Returns "10TiB, 1000 objects", or "none".
std::string format_quota(const BucketQuota& quota);
// Returns the empty string if the usage is complete.
std::string describe_missing_usage(const BucketList& list);

}  // namespace dodeca
