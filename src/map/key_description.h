#pragma once

#include "map/cluster_map.h"

namespace dodeca {

// Returns "BUCKET/KEY" for an object, and names the upload and the part of another kind of key.
std::string describe_key(const ClusterMap& map, const ObjectKey& key);

}  // namespace dodeca
