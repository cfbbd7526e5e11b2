#pragma once

#include "record/tag.h"

namespace dodeca {

// Returns whether the conditional successors of a head with `head_tag` would be superseded by the
// removal of the null version that has `removal_tag`.
inline bool precedes_null_removal(const Tag& head_tag, const Tag& removal_tag) {
  return head_tag.epoch == removal_tag.epoch && head_tag.counter == removal_tag.counter &&
         head_tag.write_id < removal_tag.write_id;
}

// Returns whether `head_tag` can be that of a conditional successor of the null version.
inline bool may_precede_null_removal(const Tag& head_tag) { return !head_tag.revisions.empty(); }

}  // namespace dodeca
