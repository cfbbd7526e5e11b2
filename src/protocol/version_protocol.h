#pragma once

// The request with which a gateway finds the latest version of an object in a versioned bucket.

#include "common/object_version.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// The highest record of one object version on one owner.
struct VersionCandidate {
  VersionId id;
  Tag tag;

  VersionId get_rank() const { return get_version_rank(id, tag.epoch); }
  bool operator==(const VersionCandidate&) const = default;
};

struct FindLatestVersionResponse {
  bool is_synced = false;
  // The one of the highest rank, apart from the excluded records and the saved tombstones of
  // versions other than the null version.
  std::optional<VersionCandidate> candidate;
  // Changes whenever the owner stores such a tombstone of the object. It is 0 if none has been
  // stored for longer than a request can take.
  std::uint64_t removal_number = 0;
};

struct FindLatestVersionRequest {
  static constexpr MethodId kMethod = MethodId::kFindLatestVersion;
  static constexpr bool kIsRelayed = true;
  using Response = FindLatestVersionResponse;

  ShardHeader header;
  ObjectKey key;
  std::vector<WriteId> excluded_records;
};

}  // namespace dodeca
