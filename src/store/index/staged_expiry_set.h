#pragma once

// The kStagedExpiry keys of the index; see record/staged_expiry.h.

#include "store/index/index_tables.h"

namespace dodeca::store {

// Does nothing unless `record` is the stage of an expiry.
void set_staged_expiry_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                               bool is_present);
std::vector<WriteRecord> query_staged_expiries(IndexTables& tables, GroupId group, BucketId bucket);

}  // namespace dodeca::store
