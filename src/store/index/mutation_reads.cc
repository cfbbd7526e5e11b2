#include "store/index/mutation_reads.h"

#include "record/index_name.h"
#include "record/null_removal.h"
#include "store/index/blob_links.h"
#include "store/index/obsolete_stages.h"
#include "store/index/upload_parts.h"
#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

// A list of this size costs less to visit again than to remember.
constexpr std::size_t kShortListSize = 4;

void load_linking_writes(IndexTables& tables, GroupId group, const BlobId& id, bool has_link_rows) {
  for (const BlobLink& link : tables.get_entry(group, id).blob.links) {
    if (link.write != id) tables.get_entry(group, link.write);
  }
  if (!has_link_rows) return;
  for (const BlobLink& link : query_link_rows(tables, group, id))
    tables.get_entry(group, link.write);
}

// Returns whether `record`, whose key has the entry `key`, may be or get in a second entry.
bool may_have_history(const WriteRecord& record, const ObjectKeyEntry& key) {
  return is_part_of_history(record.key, key) ||
         (record.version && !is_unversioned(*record.version));
}

}  // namespace

void load_blob(IndexTables& tables, GroupId group, const BlobId& id) {
  load_linking_writes(tables, group, id, tables.get_entry(group, id).blob.link_row_count > 0);
}

void preload_write(IndexTables& tables, GroupId group, const WriteRecord& record) {
  if (tables.is_fully_cached() && record.key.kind != KeyKind::kUpload) return;
  MutationLoader(tables, kShortListSize).load_write(group, record);
}

void MutationLoader::load_removal(GroupId group, const WriteId& id) {
  load_links(group, id);
  const std::optional<WriteRecord> record = find_record(group, id);
  if (!record) return;
  load_record(group, *record, Removed::kAllVersions);
  if (record->key.kind == KeyKind::kUpload) load_parts(group, record->key.upload_id);
}

void MutationLoader::load_write(GroupId group, const WriteRecord& record) {
  load_links(group, record.id);
  if (max_list_size_ == SIZE_MAX && may_have_link_rows(tables_, record)) {
    for (const BlobReference& blob : record.blobs) {
      if (blob.id != record.id && tables_.get_entry(group, blob.id).blob.link_row_count == 0)
        blobs_with_new_link_rows_.emplace(group, blob.id);
    }
  }
  if (tables_.is_fully_cached() && record.key.kind != KeyKind::kUpload) return;
  const std::optional<WriteEntry>& write = tables_.get_entry(group, record.id).write;
  if (!record.version) {
    load_record(group, record, Removed::kNone);
    // The repeated stage of a version updates the garbage epoch from its version key.
    if (write && write->state != WriteState::kStaged)
      load_record(group, tables_.decode_record(*write), Removed::kNone);
  } else if (write && write->is_tombstone &&
             replaces_withdrawal(record, tables_.decode_record(*write))) {
    load_record(group, tables_.decode_record(*write), Removed::kAllVersions);
    load_record(group, record, Removed::kAllVersions);
  } else {
    const bool is_saved = record.is_saved || (write && write->state == WriteState::kSaved);
    load_record(group, record, is_saved ? Removed::kLowerVersions : Removed::kNone);
  }
  if (opens_upload(record)) load_parts(group, record.key.upload_id);
  // Earlier records of the batch can remove parts, and so bring their count within one step.
  if (closes_upload(record)) load_parts(group, record.key.upload_id, 2 * kMaxPartsPerStep);
}

void MutationLoader::load_log_record(const LogRecord& record) {
  const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
  if (mutation != nullptr && !record.is_relocation) {
    load_write(record.shard.group, mutation->write);
  } else if (const WriteId* id = record.find_id()) {
    load_links(record.shard.group, *id);
  }
}

std::size_t MutationLoader::advance_visit(Visit visit, const void* row, std::size_t size) {
  if (size <= kShortListSize) return 0;
  std::size_t& visited_count = visited_counts_[{visit, row}];
  return std::exchange(visited_count, std::max(visited_count, size));
}

const ObjectKeyEntry& MutationLoader::get_key_entry(GroupId group, const ObjectKey& key) {
  return tables_.object_keys.get_value(make_object_key(key, group));
}

std::optional<WriteRecord> MutationLoader::find_record(GroupId group, const WriteId& id) {
  const std::optional<WriteEntry>& write = tables_.get_entry(group, id).write;
  return write ? std::optional(tables_.decode_record(*write)) : std::nullopt;
}

void MutationLoader::load_links(GroupId group, const BlobId& id) {
  const BlobEntry& blob = tables_.get_entry(group, id).blob;
  const std::size_t count = blob.get_link_count();
  if (blobs_with_new_link_rows_.erase({group, id}) > 0) {
    load_linking_writes(tables_, group, id, /*has_link_rows=*/true);
  } else if (count <= max_list_size_ && advance_visit(Visit::kLinks, &blob, count) < count) {
    load_linking_writes(tables_, group, id, blob.link_row_count > 0);
  }
}

void MutationLoader::load_record(GroupId group, const WriteRecord& record, Removed removed) {
  const ObjectKeyEntry& key = load_own_rows(group, record);
  const std::optional<ObjectKey> version_key = find_version_key(record);
  // The record of a null version can outlive the entry of its head.
  const bool has_history =
      may_have_history(record, key) || (removed == Removed::kAllVersions && version_key &&
                                        !contains_version(key, get_key_version(record)));
  // For LogApplier::begin_history.
  const bool begins_history = has_history && !is_part_of_history(record.key, key);
  const auto load_versions = [&](const ObjectKeyEntry& entry) {
    std::size_t count = 0;
    if (removed == Removed::kAllVersions || begins_history) {
      count = entry.versions.size();
    } else if (removed == Removed::kLowerVersions) {
      count = std::ranges::lower_bound(entry.versions, get_key_version(record)) -
              entry.versions.begin();
    }
    load_removed_versions(group, entry, count, has_history);
  };
  load_versions(key);
  if (has_history) {
    load_version_removal(group, record);
    if (version_key) load_versions(get_key_entry(group, *version_key));
    if (begins_history)
      load_versions(get_key_entry(group, make_version_key(record.key, kNullVersionId)));
  }
  if (!record.version || key.versions.empty()) return;
  // For LogApplier::merge_superseded_dates.
  const KeyVersion& highest = key.versions.back();
  tables_.get_entry(group, highest.id);
  if (record.version->tag < highest.tag) tables_.summaries.load_ranges(group, highest.id);
}

const ObjectKeyEntry& MutationLoader::load_own_rows(GroupId group, const WriteRecord& record) {
  tables_.summaries.load_ranges(group, record.id);
  for (const BlobReference& blob : record.blobs) tables_.get_entry(group, blob.id);
  load_obsolete_stages(group, record);
  if (record.key.kind == KeyKind::kPart) is_part_of_closed_upload(tables_, group, record.key);
  return get_key_entry(group, record.key);
}

void MutationLoader::load_obsolete_stages(GroupId group, const WriteRecord& record) {
  const std::span<const BlobLink> links = get_stage_candidates(tables_, group, record);
  const std::size_t count = std::min(links.size(), max_list_size_);
  for (std::size_t index = advance_visit(Visit::kObsoleteStages, links.data(), count);
       index < count; ++index) {
    tables_.get_entry(group, links[index].write);
    if (links[index].write != record.id) tables_.summaries.load_ranges(group, links[index].write);
  }
}

void MutationLoader::load_removed_versions(GroupId group, const ObjectKeyEntry& key,
                                           std::size_t count, bool has_history) {
  count = std::min(count, max_list_size_);
  const Visit visit = has_history ? Visit::kHistoryVersions : Visit::kVersions;
  for (std::size_t index = advance_visit(visit, &key, count); index < count; ++index) {
    const std::optional<WriteRecord> record = find_record(group, key.versions[index].id);
    if (!record) continue;
    load_own_rows(group, *record);
    if (has_history) load_version_removal(group, *record);
  }
  load_lowest_versions(group, key, count, has_history);
}

void MutationLoader::load_lowest_versions(GroupId group, const ObjectKeyEntry& key,
                                          std::size_t removed_count, bool has_history) {
  const std::size_t end_index = std::min(key.versions.size(), removed_count + 2);
  for (std::size_t index = removed_count; index < end_index; ++index) {
    const std::optional<WriteEntry>& write = tables_.get_entry(group, key.versions[index].id).write;
    if (write && has_history) load_history_entries(group, tables_.decode_record(*write));
  }
}

void MutationLoader::load_history_entries(GroupId group, const WriteRecord& record) {
  get_key_entry(group, record.key);
  if (const std::optional<ObjectKey> key = find_version_key(record)) get_key_entry(group, *key);
  if (record.key.kind != KeyKind::kVersion || !record.version || !record.version->is_tombstone)
    return;
  // For LogApplier::is_removal_unfinished.
  const ObjectKeyEntry& head = get_key_entry(group, make_head_key(record.key));
  const std::size_t count = std::min(head.versions.size(), max_list_size_);
  for (std::size_t index = advance_visit(Visit::kWrites, &head, count); index < count; ++index)
    tables_.get_entry(group, head.versions[index].id);
}

void MutationLoader::load_version_removal(GroupId group, const WriteRecord& record) {
  load_history_entries(group, record);
  const auto load_lowest = [&](const ObjectKey& key) {
    load_lowest_versions(group, get_key_entry(group, key), 0, /*has_history=*/true);
  };
  if (const std::optional<ObjectKey> key = find_version_key(record)) load_lowest(*key);
  if (record.key.kind == KeyKind::kObject && record.version &&
      may_precede_null_removal(record.version->tag)) {
    load_lowest(make_version_key(record.key, kNullVersionId));
  }
}

void MutationLoader::load_parts(GroupId group, const UploadId& upload, std::size_t max_count) {
  for (const WriteId& id : query_part_writes(tables_, group, upload, max_count)) {
    if (const std::optional<WriteRecord> record = find_record(group, id))
      load_own_rows(group, *record);
  }
}

}  // namespace dodeca::store
