#pragma once

// The read-only operations of Store on the index tables; store/store.h has their contracts. The
// caller checks the shard before a query and the FailureLatch after it.

#include "store/index/index_tables.h"

namespace dodeca::store {

std::vector<RowIndex> query_missing_rows(IndexTables& tables, GroupId group,
                                         const BlobReference& blob);
std::optional<StoredWrite> query_write(IndexTables& tables, GroupId group, const WriteId& id);
KeyState query_key_state(IndexTables& tables, GroupId group, const ObjectKey& key);
std::optional<StoredWrite> query_saved_version(IndexTables& tables, GroupId group,
                                               const ObjectKey& key);
std::optional<StoredWrite> query_highest_version(IndexTables& tables, GroupId group,
                                                 const ObjectKey& key);
// Lists the writes from `first_id` in the summary range of `level` that contains it.
std::vector<WriteSummary> query_writes(IndexTables& tables, GroupId group, const WriteId& first_id,
                                       int level, std::size_t max_count);
// No write below `lower_bound` is incomplete. The query raises it where it can.
std::vector<WriteId> query_incomplete_writes(IndexTables& tables, GroupId group,
                                             const WriteId& first_id, std::size_t max_count,
                                             WriteId& lower_bound);
std::vector<UnlinkedBlob> query_unlinked_blobs(IndexTables& tables, GroupId group,
                                               const UnlinkedBlob& first, std::size_t max_count);
std::vector<GarbageWrite> query_garbage_writes(IndexTables& tables, GroupId group,
                                               const GarbageWrite& first, std::size_t max_count);
std::vector<RangeSummary> query_child_summaries(IndexTables& tables, GroupId group,
                                                SummaryRange parent);
void query_versions(IndexTables& tables, const KeyRange& range,
                    const std::function<bool(GroupId, const StoredWrite&)>& visitor);
void query_version_summaries(IndexTables& tables, const KeyRange& range,
                             const std::function<bool(GroupId, VersionSummary&&)>& visitor,
                             const std::function<bool(GroupId, std::string)>& skip_key);

}  // namespace dodeca::store
