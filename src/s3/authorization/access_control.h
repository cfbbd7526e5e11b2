#pragma once

#include "map/cluster_map.h"
#include "s3/routing/route.h"

namespace dodeca::s3 {

// One action on one resource.
struct AccessRequest {
  Action action;
  const std::string& bucket;  // Empty for the service.
  // The object's key, or the prefix of a listing. Absent for an action on the bucket itself.
  std::optional<std::string_view> key;
  // The operation submits a further request for each resource that it finds in the bucket.
  bool is_preliminary = false;
};

// Decides every access: returns AccessDenied unless `scope` allows `request`. It does not depend on
// the map, so a denial reveals no bucket name.
S3Status evaluate_access(const KeyScope& scope, const AccessRequest& request);

// Evaluates the action of `route` on each resource that the header of `request` names. A null
// `route` stands for an operation that is not implemented, whose error only a key with access gets.
S3Status authorize_request(const S3Request& request, const Route* route, const KeyScope& scope);

// Returns AccessDenied if the holder of a presigned URL could select other objects than its signer.
S3Status authorize_presigned_request(const S3Request& request, const Route& route);

}  // namespace dodeca::s3
