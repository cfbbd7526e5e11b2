#pragma once

#include "record/tag_revision.h"

namespace dodeca {

// Returns the commit that frees the staged `record`. No tag is lower, so an owner that has a saved
// version of the key removes it.
inline WriteRecord make_withdrawal(WriteRecord record) {
  record.is_staged_deletion = false;
  record.ticket = {};
  record.version = Version{.is_tombstone = true};
  assign_derived_tag(*record.version, WriteKind::kWithdrawal, {}, {0, record.id});
  return record;
}

}  // namespace dodeca
