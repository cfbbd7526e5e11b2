#pragma once

// The canned ACLs of buckets and objects.

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_acl_routes();

OperationTask get_bucket_acl(OperationContext& context);
OperationTask put_bucket_acl(OperationContext& context);
OperationTask get_object_acl(OperationContext& context);
OperationTask put_object_acl(OperationContext& context);

// Precedes any write of the canned ACL `acl` to the request's object or bucket. It enforces the
// public access block, and makes the gateways read the ACLs of the bucket's objects.
Task<S3Status> admit_acl(OperationContext& context, std::string_view acl);
// Follows a CreateBucket. It changes no bucket that existed before.
Task<S3Status> apply_new_bucket_acl(OperationContext& context, bool is_existing);

}  // namespace dodeca::s3
