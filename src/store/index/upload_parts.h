#pragma once

// The index of the part writes of each multipart upload. It includes the staged ones, so that all
// owners drop the same writes when the upload closes, whichever commits they have missed.

#include "store/index/index_tables.h"

namespace dodeca::store {

// Does nothing unless `record` is the write of a part.
void set_part_write_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                            bool is_present);
std::vector<WriteId> query_part_writes(IndexTables& tables, GroupId group, const UploadId& upload);
// Returns whether `key` is a part of an upload that has a saved tombstone.
bool is_part_of_closed_upload(IndexTables& tables, GroupId group, const ObjectKey& key);
// Returns whether `key` is a part of an upload whose open record is not stored.
bool is_orphaned_part(IndexTables& tables, GroupId group, const ObjectKey& key);

}  // namespace dodeca::store
