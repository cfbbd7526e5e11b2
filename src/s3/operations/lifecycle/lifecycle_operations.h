#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_lifecycle_routes();

OperationTask get_bucket_lifecycle(OperationContext& context);
OperationTask put_bucket_lifecycle(OperationContext& context);
OperationTask delete_bucket_lifecycle(OperationContext& context);

// Adds x-amz-expiration if a rule expires the current version of the request's key.
void add_expiration_header(OperationContext& context, const ObjectAttributes& attributes,
                           std::uint64_t size, HttpResponse& response);

}  // namespace dodeca::s3
