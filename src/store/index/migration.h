#pragma once

#include "runtime/runtime.h"
#include "store/index/index_tables.h"

namespace dodeca::store {

// Rewrites the rows of format version 1, in bounded steps that take a tenth of the time. The
// index's header records the progress.
Task<> migrate_index_rows(Runtime& runtime, IndexTables& tables);
// Extends the UsageTable to the writes that the index had before format version 4, likewise.
Task<> count_existing_usage(Runtime& runtime, IndexTables& tables);

}  // namespace dodeca::store
