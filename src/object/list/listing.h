#pragma once

#include "common/index_name.h"
#include "object/object_client.h"

namespace dodeca {

// A page has 12,000 versions, so a listing yields to the event loop after this many keys.
inline constexpr std::size_t kListedKeysPerStep = 128;

struct ListQuery {
  BucketId bucket{};
  std::string prefix;
  std::string delimiter;  // Empty for none.
  // Only entries whose name (a key or a common prefix) is greater than this are returned.
  std::string start_after;
  std::size_t max_entry_count = 1000;
  // Not kPart. `start_after` and the names of the keys are index names.
  KeyKind kind = KeyKind::kObject;
  DeletionMarkPolicy mark_policy = DeletionMarkPolicy::kWait;
  // For kObject: lists the null versions, delete markers included, instead of the latest ones.
  bool lists_null_versions = false;
};

struct ListEntry {
  std::string name;
  bool is_common_prefix = false;
  // The remaining fields are set for a key only.
  std::uint64_t size = 0;
  std::string etag;
  WallTime modification_time;
  Epoch tag_epoch = 0;  // Only with lists_null_versions.

  bool operator==(const ListEntry&) const = default;
};

struct ListPage {
  std::vector<ListEntry> entries;  // By ascending name.
  bool is_truncated = false;       // If set, continue after the name of the last entry.
};

// Merges the indexes of all nodes. The result is linearizable for each key.
Task<Result<ListPage>> list_objects(ClusterConnection& connection, ObjectClient& client,
                                    ListQuery query);

// Runs an empty listing. The connection and 8 owners of each group then agree on its changed_epoch.
Task<Status> pass_all_fences(ClusterConnection& connection, ObjectClient& client, BucketId bucket);

}  // namespace dodeca
