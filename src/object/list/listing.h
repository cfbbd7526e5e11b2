#pragma once

#include "object/object_client.h"
#include "record/index_name.h"

namespace dodeca {

struct ListQuery {
  BucketId bucket{};
  std::string prefix;
  std::string delimiter;  // Empty for none.
  // Only entries whose name (a key or a common prefix) is greater than this are returned.
  std::string start_after;
  std::size_t max_entry_count = 1000;
  // kObject, kUpload or kVersion. `start_after` and the names of the keys are index names.
  KeyKind kind = KeyKind::kObject;
  DeletionMarkPolicy mark_policy = DeletionMarkPolicy::kWait;
  bool includes_completed_uploads = false;  // Those whose open record a failed gateway has left.
  bool includes_history_ids = false;        // A listing of kVersion always does.
  std::optional<GroupId> group;             // Set if `prefix` selects only keys of this group.
  // Adds entries with is_deleted, so that a page need not scan all delete markers up to a live key.
  bool counts_delete_markers = false;
};

struct ListEntry {
  std::string name;
  bool is_common_prefix = false;
  // The remaining fields are set for a key only.
  std::uint64_t size = 0;
  std::string etag;
  WallTime modification_time;
  Boxed<VersionExtension> extension;
  std::optional<VersionId> history_id;
  // The key, or each key of the common prefix, is absent. Not every such name has an entry.
  bool is_deleted = false;

  bool operator==(const ListEntry&) const = default;
};

struct ListPage {
  std::vector<ListEntry> entries;  // By ascending name.
  bool is_truncated = false;       // If set, continue after the name of the last entry.
};

ListEntry make_list_entry(std::string name, const WriteRecord& record, bool includes_history_id);

// Merges the indexes of all nodes. The result is linearizable for each key.
Task<Result<ListPage>> list_objects(ClusterConnection& connection, ObjectClient& client,
                                    ListQuery query);

}  // namespace dodeca
