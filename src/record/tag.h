#pragma once

#include <vector>

#include "common/ids.h"

namespace dodeca {

// A write that changes only the attributes of a version. The value is its index in Tag::revisions,
// so a metadata revision supersedes the concurrent tag revisions of its base.
enum class RevisionKind : std::uint8_t { kMetadata, kTags };
inline constexpr std::size_t kRevisionKindCount = 2;

struct Revision {
  std::uint64_t counter = 0;
  WriteId write_id;

  auto operator<=>(const Revision&) const = default;
};

// Orders the versions of one key. The revisions of a version follow it, and precede every version
// that supersedes it.
struct Tag {
  Epoch epoch = 0;
  std::uint64_t counter = 0;
  WriteId write_id;  // Of the write that chose the content.
  std::vector<Revision> revisions;

  WriteId get_record_id() const { return revisions.empty() ? write_id : revisions.back().write_id; }
  auto operator<=>(const Tag&) const = default;
};

}  // namespace dodeca
