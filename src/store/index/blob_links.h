#pragma once

// The writes that link a blob. Its entry lists the first few, and from format version 5 the others
// are kLink rows, so that the cost of a link does not grow with their number.

#include "store/index/index_tables.h"

namespace dodeca::store {

// Returns whether add_blob_link can store a link of `record` as a row.
bool may_have_link_rows(const IndexTables& tables, const WriteRecord& record);
// `blob` is the entry of record.blobs[blob_index]. Neither reads the index. The links of a record
// must be added, and removed, in the order of its blobs.
void add_blob_link(IndexTables& tables, GroupId group, const WriteRecord& record,
                   std::size_t blob_index, BlobEntry& blob);
void remove_blob_link(IndexTables& tables, GroupId group, const WriteRecord& record,
                      std::size_t blob_index, BlobEntry& blob);
// Returns the links that BlobEntry::link_row_count counts.
std::vector<BlobLink> query_link_rows(IndexTables& tables, GroupId group, const BlobId& blob);

}  // namespace dodeca::store
