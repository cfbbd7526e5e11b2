#pragma once

// What a write of a head does differently in a versioned bucket.

#include "map/cluster_map.h"
#include "record/version_history.h"

namespace dodeca {

inline WriteId advance_id(WriteId id, std::uint64_t distance) {
  id.random += distance;
  if (id.random < distance) ++id.timestamp_us;
  return id;
}

// Makes `version`, which has its tag and date, a version of the history of `key`, and a delete
// marker if it is a tombstone. It does nothing unless `key` is an object of a versioned bucket.
// `base` is the head that a conditional write directly follows, or null if there is none.
void label_version(const ClusterMap& map, const ObjectKey& key, Version& version,
                   const WriteRecord* base = nullptr);

// Returns whether the head may not show the history after the commit of `record`, to which owners
// have replied with `highest_tag`. The writer then sends no notice, and calls refresh_head.
bool needs_head_refresh(const ClusterMap& map, const WriteRecord& record, const Tag& highest_tag);

}  // namespace dodeca
