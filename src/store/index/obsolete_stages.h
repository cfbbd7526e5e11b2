#pragma once

// Finds the stages for which is_obsolete_stage holds.

#include "store/index/index_tables.h"

namespace dodeca::store {

// `superseded` is a version of `key` below the saved `successor`.
std::vector<WriteId> query_obsolete_stages(IndexTables& tables, GroupId group,
                                           const ObjectKeyEntry& key, const KeyVersion& superseded,
                                           const Tag& successor);
// Loads what the removal of such stages of `record` reads, apart from the rows of `record`.
void load_obsolete_stages(IndexTables& tables, GroupId group, const WriteRecord& record);

}  // namespace dodeca::store
