#pragma once

#include "record/write_record.h"

namespace dodeca {

// The entry of the metadata that a tag revision replaces.
inline constexpr const char* kTagSetField = "x-amz-tagging";
// The entry with a public ACL, which no copy of the version inherits.
inline constexpr const char* kAclField = "x-amz-acl";

// No write has this id, so the tags that contain it directly follow those that contain `id`.
inline WriteId increment_id(WriteId id) {
  if (++id.random == 0) ++id.timestamp_us;
  return id;
}

// Makes `version` one of `kind`, with the tag that sorts it after `base`. revision.write_id is the
// id of its record, and revision.counter orders the versions of one kind and base.
void assign_derived_tag(Version& version, WriteKind kind, Tag base, Revision revision);

// Returns whether both tags belong to one version or its revisions.
inline bool has_same_content(const Tag& first, const Tag& second) {
  return first.epoch == second.epoch && first.counter == second.counter &&
         first.write_id == second.write_id;
}

// Returns a tag of the record `revision.write_id` that has the content and the metadata of `tag`.
inline Tag replace_last_revision(Tag tag, Revision revision) {
  tag.revisions.resize(kRevisionKindCount);
  tag.revisions.back() = revision;
  return tag;
}

inline std::uint64_t get_last_revision_counter(const Tag& tag) {
  return tag.revisions.size() == kRevisionKindCount ? tag.revisions.back().counter : 0;
}

}  // namespace dodeca
