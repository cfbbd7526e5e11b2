#pragma once

#include "object/list/listing.h"
#include "object/versioning/version_client.h"

namespace dodeca {

struct VersionQuery {
  BucketId bucket{};
  std::string prefix;
  std::string delimiter;
  // The listing begins after all versions of this name or common prefix, or else after the one at
  // `start_after_id`. That is a VersionEntry::history_id, or the id of a version.
  std::string start_after_name;
  std::optional<VersionId> start_after_id;
  std::size_t max_entry_count = 1000;  // Positive.
};

// Its name is that of the object, and it has a history_id unless it is a common prefix.
struct VersionEntry : ListEntry {
  bool is_latest = false;
};

struct VersionPage {
  std::vector<VersionEntry> entries;  // By ascending name, and from the latest version.
  bool is_truncated = false;
};

// Has the effect of list_objects.
using ListFunction = std::function<Task<Result<ListPage>>(ListQuery)>;

// Lists the versions and delete markers of a bucket. The result is linearizable for each version.
Task<Result<VersionPage>> list_versions(VersionClient& client, ListFunction list,
                                        VersionQuery query);

}  // namespace dodeca
