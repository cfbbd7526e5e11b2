#pragma once

// Each function looks up everything that an operation of LogApplier can read, and changes nothing.
// It runs in a step before that operation, which then needs no disk, as long as no cache is
// trimmed. Several operations may follow their lookups: what one of them adds to the reads of
// another is among its own.

#include "store/index/index_tables.h"

namespace dodeca::store {

// For a change of the blob's extents.
void load_blob(IndexTables& tables, GroupId group, const BlobId& id);
// For the removal of the write and the blob `id`, and of any version of the write's key.
void load_removal(IndexTables& tables, GroupId group, const WriteId& id);
// For the application of a log record.
void load_write(IndexTables& tables, GroupId group, const WriteRecord& record);
void load_log_record(IndexTables& tables, const LogRecord& record);

}  // namespace dodeca::store
