#pragma once

#include "map/cluster_map.h"
#include "store/store.h"

namespace dodeca {

// A delayed commit can supersede a version with a later date, which would give a false 304. If that
// holds between `record` and the highest version of its key, returns a copy of the higher one with
// a sufficient date, which must be stored before `record`. Every owner derives the same copy from
// the same versions. `running_revision`, which may be null, counts as stored. Requires: it runs in
// a step.
std::optional<WriteRecord> derive_date_correction(const ClusterMap& map, Store& store,
                                                  ShardId shard, const WriteRecord& record,
                                                  const Version* running_revision = nullptr);

}  // namespace dodeca
