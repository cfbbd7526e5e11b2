#pragma once

#include "map/cluster_map.h"
#include "s3/routing/routes.h"

namespace dodeca::s3 {

// Returns AccessDenied unless `scope` covers the method, the bucket and the copy source. It depends
// on neither the operation nor the map, so it covers every route and reveals no bucket name.
S3Status authorize_request(const S3Request& request, const KeyScope& scope);
// Returns AccessDenied unless the operation stays within the limits of `scope`. DeleteObjects and
// CreateBucket check the rest themselves.
S3Status authorize_operation(const S3Request& request, const Route& route, const KeyScope& scope);
S3Status authorize_key(std::string_view key, const KeyScope& scope);

// Returns AccessDenied if the holder of a presigned URL could select other objects than its signer.
S3Status authorize_presigned_request(const S3Request& request, const Route& route);

}  // namespace dodeca::s3
