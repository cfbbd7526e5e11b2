#pragma once

// Finds the stages for which is_obsolete_stage holds.

#include "record/tail_key.h"
#include "store/index/index_tables.h"

namespace dodeca::store {

// The entry of a blob lists all links of such keys. A tail has neither a revision nor an upload.
inline bool may_have_obsolete_stages(const ObjectKey& key) {
  return key.kind == KeyKind::kObject && key.bucket != kTailBucket;
}

// Returns links that include those of the stages that become obsolete with `record`.
std::span<const BlobLink> get_stage_candidates(IndexTables& tables, GroupId group,
                                               const WriteRecord& record);
// `superseded` is a version of `key` below the saved `successor`.
std::vector<WriteId> query_obsolete_stages(IndexTables& tables, GroupId group,
                                           const ObjectKeyEntry& key, const KeyVersion& superseded,
                                           const Tag& successor);

}  // namespace dodeca::store
