#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

// Returns NotImplemented unless an operation honors every feature that the request selects.
S3Result<const Route*> find_route(const S3Request& request);

}  // namespace dodeca::s3
