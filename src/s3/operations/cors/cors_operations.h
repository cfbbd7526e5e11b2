#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_cors_routes();

OperationTask get_bucket_cors(OperationContext& context);
OperationTask put_bucket_cors(OperationContext& context);
OperationTask delete_bucket_cors(OperationContext& context);

}  // namespace dodeca::s3
