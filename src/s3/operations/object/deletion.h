#pragma once

// The deletion of one object or version, for DeleteObject and DeleteObjects.

#include "http/dates.h"
#include "s3/operations/operations.h"

namespace dodeca::s3 {

// What a deletion requires of its object.
struct DeletionConditions {
  bool empty() const { return !etag && !modification_time && !size; }

  std::optional<std::string> etag;  // In the form of If-Match.
  std::optional<WallSeconds> modification_time;
  std::optional<std::uint64_t> size;
};

// Each argument may be absent.
S3Result<DeletionConditions> parse_deletion_conditions(
    std::optional<std::string_view> etag, std::optional<std::string_view> modification_time,
    std::optional<std::string_view> size);

struct Deletion {
  ObjectKey key;  // Of an object or a version.
  DeletionConditions conditions;
  bool has_version_id = false;  // The key of an object then stands for its null version.
  bool defers_refresh = false;  // See VersionChangeOptions.
};

// Returns the id of the delete marker that it has written or removed, if any. `cluster_status`
// receives a failure of the cluster, as opposed to a refusal.
Task<S3Result<std::optional<VersionId>>> run_deletion(OperationContext& context, Deletion deletion,
                                                      Status& cluster_status);

}  // namespace dodeca::s3
