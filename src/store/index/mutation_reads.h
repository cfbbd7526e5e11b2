#pragma once

// Each function looks up everything that an operation of LogApplier can read, and changes nothing.
// It runs in a step before that operation, which then needs no disk, as long as no cache is
// trimmed. Several operations may follow their lookups: what one of them adds to the reads of
// another is among its own.

#include <set>

#include "store/index/index_tables.h"

namespace dodeca::store {

// For a change of the blob's extents.
void load_blob(IndexTables& tables, GroupId group, const BlobId& id);
// Looks up the rows of a write ahead of its batch, but only the first few of each list.
void preload_write(IndexTables& tables, GroupId group, const WriteRecord& record);

// Serves one run of one step. It visits each version of a key and each link of a blob at most once
// for all operations, whose number can be that of the versions.
class MutationLoader {
 public:
  // Only the first `max_list_size` versions of a key and links of a blob are looked up.
  explicit MutationLoader(IndexTables& tables, std::size_t max_list_size = SIZE_MAX)
      : tables_(tables), max_list_size_(max_list_size) {}

  // For the removal of the write and the blob `id`, and of any version of the write's key.
  void load_removal(GroupId group, const WriteId& id);
  // For the application of log records, in their order.
  void load_write(GroupId group, const WriteRecord& record);
  void load_log_record(const LogRecord& record);

 private:
  // The versions that an operation can take out of the entries of its record.
  enum class Removed { kNone, kLowerVersions, kAllVersions };
  enum class Visit { kLinks, kObsoleteStages, kWrites, kVersions, kHistoryVersions };

  // Returns the index of the first of `size` elements that `visit` has not covered in the list of
  // `row`, and marks all as covered.
  std::size_t advance_visit(Visit visit, const void* row, std::size_t size);
  const ObjectKeyEntry& get_key_entry(GroupId group, const ObjectKey& key);
  std::optional<WriteRecord> find_record(GroupId group, const WriteId& id);

  void load_links(GroupId group, const BlobId& id);
  void load_record(GroupId group, const WriteRecord& record, Removed removed);
  // Loads what the insertion or removal of `record` reads, apart from other versions.
  const ObjectKeyEntry& load_own_rows(GroupId group, const WriteRecord& record);
  void load_obsolete_stages(GroupId group, const WriteRecord& record);
  // For the removal of the first `count` versions of `key`.
  void load_removed_versions(GroupId group, const ObjectKeyEntry& key, std::size_t count,
                             bool has_history);
  // For LogApplier::update_lowest_versions after that removal.
  void load_lowest_versions(GroupId group, const ObjectKeyEntry& key, std::size_t removed_count,
                            bool has_history);
  // For LogApplier::find_history_garbage_epoch.
  void load_history_entries(GroupId group, const WriteRecord& record);
  // For that and for LogApplier::update_version_removal.
  void load_version_removal(GroupId group, const WriteRecord& record);
  void load_parts(GroupId group, const UploadId& upload, std::size_t max_count = SIZE_MAX);

  IndexTables& tables_;
  const std::size_t max_list_size_;
  boost::unordered_flat_map<std::pair<Visit, const void*>, std::size_t> visited_counts_;
  // The blobs whose first kLink rows the earlier records of the step may add.
  std::set<std::pair<GroupId, BlobId>> blobs_with_new_link_rows_;
};

}  // namespace dodeca::store
