#pragma once

// A revision precedes every version that replaces the content of its base. So once such a version
// is saved, the stage of that revision is garbage, whether or not its gateway commits it.

#include "store/index/index_tables.h"

namespace dodeca::store {

// Returns the staged revisions of the content of `base`, which is a version of `key`.
std::vector<WriteId> query_staged_revisions(IndexTables& tables, GroupId group,
                                            const ObjectKeyEntry& key, const KeyVersion& base);
// Loads what the removal of the staged revisions of `base` reads, apart from the rows of `base`.
void load_staged_revisions(IndexTables& tables, GroupId group, const WriteRecord& base);

}  // namespace dodeca::store
