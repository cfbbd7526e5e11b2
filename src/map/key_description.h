#pragma once

#include "map/cluster_map.h"

namespace dodeca {

// Returns "BUCKET/KEY" for an object, and names the upload and the part of another kind of key.
std::string describe_key(const ClusterMap& map, const ObjectKey& key);

// Returns the key whose highest record is the one that get_reported_key has named `key`. A record
// without a version id is the null version if its bucket has had versioning, and may be noncurrent.
ObjectKey resolve_reported_key(const ClusterMap& map, const ObjectKey& key);

}  // namespace dodeca
