#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_versioning_routes();

OperationTask get_bucket_versioning(OperationContext& context);
OperationTask put_bucket_versioning(OperationContext& context);

// Changes the bucket of the request. See SetBucketVersioning.
OperationTask change_versioning(OperationContext& context, std::optional<bool> is_enabled,
                                std::optional<DefaultRetention> object_lock);

}  // namespace dodeca::s3
