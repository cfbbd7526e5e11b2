#pragma once

// The request with which a listing scans the index of one storage node.

#include "protocol/method_id.h"
#include "record/index_name.h"

namespace dodeca {

inline constexpr std::uint32_t kMaxListedVersionCount = 1100;

// The highest version of one key on one node.
struct ListedVersion {
  std::string name;
  Tag tag;
  bool is_tombstone = false;
  std::uint64_t size = 0;
  std::string etag;
  WallTime modification_time;
  Boxed<VersionExtension> extension;
  bool is_disputed = false;  // See ReadResponse. A key without a version is then a tombstone.
};

struct ListResponse {
  Epoch epoch = 0;  // Of the node's map.
  // Ascending. The groups that the node has synced and whose changed_epoch is at most the request's
  // epoch. The response says nothing about other groups.
  std::vector<GroupId> groups;
  // By ascending name. It omits saved tombstones, and the keys of a common prefix that follow its
  // first live one.
  std::vector<ListedVersion> versions;
  std::optional<std::string> next_name;  // Set if the keys from this name on were not scanned.
};

// The node first waits for the map of `epoch`.
struct ListRequest {
  static constexpr MethodId kMethod = MethodId::kList;
  using Response = ListResponse;

  Epoch epoch = 0;
  BucketId bucket{};
  std::string prefix;
  std::string delimiter;
  std::string first_name;               // Inclusive.
  std::uint32_t max_version_count = 0;  // In [1, kMaxListedVersionCount].
  KeyKind kind = KeyKind::kObject;      // Or kUpload or kVersion. All names are index names.
};

// Returns `name` up to and including the first `delimiter` after `prefix`, if it has one.
// Requires: `name` starts with `prefix`.
std::optional<std::string_view> find_common_prefix(std::string_view name, std::string_view prefix,
                                                   std::string_view delimiter);

// Returns the lowest name above all those that start with `prefix`, if there is one.
std::optional<std::string> get_prefix_end(std::string_view prefix);

}  // namespace dodeca
