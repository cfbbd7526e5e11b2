#pragma once

// The restrictions that follow from a request's credentials alone.

#include "map/cluster_map.h"
#include "s3/authorization/access_request.h"
#include "s3/routing/route.h"

namespace dodeca::s3 {

// A step of Authorizer. It does not depend on the map, so a denial reveals no bucket name.
S3Status check_key_scope(const KeyScope& scope, const AccessRequest& request);

// Returns AccessDenied if the holder of a presigned URL could select other objects than its signer.
S3Status authorize_presigned_request(const S3Request& request, const Route& route);

// Refuses the features that need a signature.
S3Status validate_anonymous_request(const S3Request& request);

}  // namespace dodeca::s3
