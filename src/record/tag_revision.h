#pragma once

#include "record/write_record.h"

namespace dodeca {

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

// Returns whether `tag` is that of an unconditional write's copy, which precedes all its revisions.
inline bool is_unrevised_copy(const Tag& tag) {
  return tag.revisions.size() == kRevisionKindCount && tag.revisions.front() == Revision() &&
         tag.revisions.back().counter == 0;
}

// Returns whether `tag` is that of an unconditional write or of its copy, and so has no base.
inline bool is_unconditional_tag(const Tag& tag) {
  return tag.revisions.empty() || is_unrevised_copy(tag);
}

inline std::uint64_t get_last_revision_counter(const Tag& tag) {
  return tag.revisions.size() == kRevisionKindCount ? tag.revisions.back().counter : 0;
}

}  // namespace dodeca
