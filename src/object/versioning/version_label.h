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

// Returns whether a write or deletion of `key` may replace no version, and so free no space.
inline bool may_add_version(const ClusterMap& map, const ObjectKey& key) {
  return key.kind == KeyKind::kObject && map.find_versioning(key.bucket) != nullptr;
}

// Returns the history id of a write that directly follows the head `base`, which may be null. It
// precedes the unconditional writes that supersede `base`. It is unique among the writes that
// follow `base`, because the id of a deleted one is not reused. Requires: `min_base_id` is not
// above the tag of the write.
VersionId derive_history_id(const Version* base, const WriteId& unique_id,
                            std::optional<VersionId> min_base_id = std::nullopt);

// Makes `version`, which has its tag and date, a version of the history of `key`, and a delete
// marker if it is a tombstone. It does nothing unless `key` is an object of a versioned bucket.
// `derived_id` is the history id of a conditional write.
void label_version(const ClusterMap& map, const ObjectKey& key, Version& version,
                   std::optional<VersionId> derived_id = std::nullopt);

// Returns whether the head may not show the history after the commit of `record`, to which owners
// have replied with `highest_tag`. The writer then sends no notice, and calls refresh_head.
bool needs_head_refresh(const ClusterMap& map, const WriteRecord& record, const Tag& highest_tag);

}  // namespace dodeca
