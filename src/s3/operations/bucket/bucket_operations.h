#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

inline constexpr Action kCreateBucketAction{"s3:CreateBucket", AccessLevel::kAppend};

std::vector<Route> make_bucket_routes();

OperationTask list_buckets(OperationContext& context);
OperationTask create_bucket(OperationContext& context);
OperationTask delete_bucket(OperationContext& context);
OperationTask head_bucket(OperationContext& context);
OperationTask get_bucket_location(OperationContext& context);

}  // namespace dodeca::s3
