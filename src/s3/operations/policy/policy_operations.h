#pragma once

// The bucket policy and the public access block.

#include "s3/authorization/access_sections.h"
#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_policy_routes();

OperationTask get_bucket_policy(OperationContext& context);
OperationTask put_bucket_policy(OperationContext& context);
OperationTask delete_bucket_policy(OperationContext& context);
OperationTask get_bucket_policy_status(OperationContext& context);
OperationTask get_public_access_block(OperationContext& context);
OperationTask put_public_access_block(OperationContext& context);
OperationTask delete_public_access_block(OperationContext& context);

// As of the local map. Nothing is blocked if the bucket has no such setting.
S3Result<PublicAccessBlock> find_public_access_block(OperationContext& context);

}  // namespace dodeca::s3
