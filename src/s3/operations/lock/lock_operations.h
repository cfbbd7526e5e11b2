#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_lock_routes();

OperationTask get_object_lock_configuration(OperationContext& context);
OperationTask put_object_lock_configuration(OperationContext& context);
OperationTask get_object_retention(OperationContext& context);
OperationTask put_object_retention(OperationContext& context);
OperationTask get_object_legal_hold(OperationContext& context);
OperationTask put_object_legal_hold(OperationContext& context);

// Refuses a CreateBucket that would leave a bucket without its object lock.
S3Status validate_new_bucket_lock(OperationContext& context);
// Enables object lock in the bucket that CreateBucket has created or found, if the request asks for
// it.
Task<S3Status> apply_new_bucket_lock(OperationContext& context, bool is_existing);

}  // namespace dodeca::s3
