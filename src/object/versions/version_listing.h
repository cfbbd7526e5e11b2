#pragma once

#include "object/list/listing.h"

namespace dodeca {

struct VersionQuery {
  ListQuery objects;  // Its start_after is the name of an object or a common prefix.
  // If set, the listing starts with that object's versions below this id or rank.
  std::optional<VersionId> start_after_version;
};

struct VersionEntry : ListEntry {
  VersionId id;
  bool is_latest = false;

  // Unlike the id of a null version, it remains a valid position after the version's removal.
  VersionId get_rank() const { return get_version_rank(id, tag_epoch); }
  bool is_delete_marker() const { return etag == kDeleteMarkerEtag; }
};

struct VersionPage {
  std::vector<VersionEntry> entries;  // By ascending name of the object, and by descending rank.
  bool is_truncated = false;
};

using KeyLister = std::function<Task<Result<ListPage>>(ListQuery)>;

// Merges the listings of the null versions and of the others. The result is linearizable for each
// version.
Task<Result<VersionPage>> list_versions(KeyLister list_keys, ObjectClient& client,
                                        VersionQuery query);
Task<Result<VersionPage>> list_versions(ClusterConnection& connection, ObjectClient& client,
                                        VersionQuery query);

}  // namespace dodeca
