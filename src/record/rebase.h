#pragma once

// See docs/protocol/rebase.md.

#include "record/write_record.h"

namespace dodeca {

// Returns whether a rebase of another version can still supersede `record` without having read it.
// Null stands for an absent key, whose tombstone a checkpoint may have collected.
inline bool is_disputable(const WriteRecord* record) {
  if (record == nullptr) return true;
  const WriteKind kind = record->version->kind;
  return kind == WriteKind::kWithdrawal || (kind == WriteKind::kUnconditional && !record->is_saved);
}

inline bool is_rebase(const std::optional<WriteRecord>& record) {
  return record && record->version->kind == WriteKind::kRebase;
}

}  // namespace dodeca
