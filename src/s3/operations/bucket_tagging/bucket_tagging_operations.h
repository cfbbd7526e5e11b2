#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_bucket_tagging_routes();

OperationTask get_bucket_tagging(OperationContext& context);
OperationTask put_bucket_tagging(OperationContext& context);
OperationTask delete_bucket_tagging(OperationContext& context);

}  // namespace dodeca::s3
