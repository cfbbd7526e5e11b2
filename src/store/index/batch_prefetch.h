#pragma once

#include "store/index/index_tables.h"

namespace dodeca::store {

// Prefetches the cached rows that the application of `records` will use. It reads no index file,
// and has no effect on the tables.
void prefetch_rows(const IndexTables& tables, std::span<const LogRecord* const> records);

}  // namespace dodeca::store
