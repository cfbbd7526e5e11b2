#include "store/index/mutation_reads.h"

#include "record/index_name.h"
#include "record/null_removal.h"
#include "store/index/obsolete_stages.h"
#include "store/index/upload_parts.h"
#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

// Loads what the insertion or removal of `record` reads, apart from other writes of its key.
const ObjectKeyEntry& load_own_rows(IndexTables& tables, GroupId group, const WriteRecord& record) {
  tables.summaries.load_ranges(group, record.id);
  for (const BlobReference& blob : record.blobs) tables.get_entry(group, blob.id);
  load_obsolete_stages(tables, group, record);
  if (record.key.kind == KeyKind::kPart) is_part_of_closed_upload(tables, group, record.key);
  return tables.object_keys.get_value(make_object_key(record.key, group));
}

void load_stored_write(IndexTables& tables, GroupId group, const WriteId& id) {
  const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
  if (write) load_own_rows(tables, group, tables.decode_record(*write));
}

// Loads the null version's entry, if that changes when `head` leaves its own.
void load_null_removal(IndexTables& tables, GroupId group, const WriteRecord& head) {
  if (head.key.kind != KeyKind::kObject || !head.version ||
      !may_precede_null_removal(head.version->tag)) {
    return;
  }
  const ObjectKey null_key = make_version_key(head.key, kNullVersionId);
  for (const KeyVersion& version :
       tables.object_keys.get_value(make_object_key(null_key, group)).versions) {
    load_stored_write(tables, group, version.id);
  }
}

// Loads the entry of `key` with its writes, and the same for their other entries up to `depth`.
void load_history(IndexTables& tables, GroupId group, const ObjectKey& key, int depth) {
  for (const KeyVersion& version :
       tables.object_keys.get_value(make_object_key(key, group)).versions) {
    const std::optional<WriteEntry>& write = tables.get_entry(group, version.id).write;
    if (!write) continue;
    const WriteRecord record = tables.decode_record(*write);
    load_own_rows(tables, group, record);
    load_null_removal(tables, group, record);
    const std::optional<ObjectKey> other_key =
        record.key == key ? find_version_key(record) : record.key;
    if (other_key && depth > 0) load_history(tables, group, *other_key, depth - 1);
    if (other_key) tables.object_keys.get_value(make_object_key(*other_key, group));
  }
}

// Returns whether `record`, whose key has the entry `key`, may be or get in a second entry.
bool may_have_history(const WriteRecord& record, const ObjectKeyEntry& key) {
  return is_part_of_history(record.key, key) ||
         (record.version && !is_unversioned(*record.version));
}

void load_record(IndexTables& tables, GroupId group, const WriteRecord& record,
                 bool removes_versions) {
  const ObjectKeyEntry& key = load_own_rows(tables, group, record);
  for (std::size_t index = 0; index < key.versions.size(); ++index) {
    if (removes_versions) {
      load_stored_write(tables, group, key.versions[index].id);
    } else if (index < 2) {
      tables.get_entry(group, key.versions[index].id);
    }
  }
  if (may_have_history(record, key)) {
    load_history(tables, group, record.key, 1);
    if (const auto version_key = find_version_key(record))
      load_history(tables, group, *version_key, 1);
    if (record.key.kind == KeyKind::kObject && !key.has_history)
      load_history(tables, group, make_version_key(record.key, kNullVersionId), 1);
    load_null_removal(tables, group, record);
    if (record.key.kind == KeyKind::kVersion)
      load_history(tables, group, make_head_key(record.key), 1);
  }
  if (!record.version || key.versions.empty()) return;
  // For LogApplier::merge_superseded_dates.
  const KeyVersion& highest = key.versions.back();
  tables.get_entry(group, highest.id);
  if (record.version->tag < highest.tag) tables.summaries.load_ranges(group, highest.id);
}

void load_parts(IndexTables& tables, GroupId group, const UploadId& upload,
                std::size_t max_count = SIZE_MAX) {
  for (const WriteId& id : query_part_writes(tables, group, upload, max_count)) {
    load_stored_write(tables, group, id);
  }
}

}  // namespace

void load_blob(IndexTables& tables, GroupId group, const BlobId& id) {
  for (const BlobLink& link : tables.get_entry(group, id).blob.links) {
    if (link.write != id) tables.get_entry(group, link.write);
  }
}

void load_removal(IndexTables& tables, GroupId group, const WriteId& id) {
  load_blob(tables, group, id);
  const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
  if (!write) return;
  const WriteRecord record = tables.decode_record(*write);
  load_record(tables, group, record, /*removes_versions=*/true);
  // The record of a null version can outlive the entry of its head.
  if (const auto version_key = find_version_key(record);
      version_key &&
      !contains_version(tables.object_keys.get_value(make_object_key(record.key, group)),
                        get_key_version(record))) {
    load_history(tables, group, *version_key, 1);
  }
  if (record.key.kind == KeyKind::kUpload) load_parts(tables, group, record.key.upload_id);
}

void load_write(IndexTables& tables, GroupId group, const WriteRecord& record) {
  if (tables.is_fully_cached() && record.key.kind != KeyKind::kUpload) return;
  load_blob(tables, group, record.id);
  load_record(tables, group, record, record.is_saved);
  // The repeated stage of a version updates the garbage epoch from its version key.
  if (const std::optional<WriteEntry>& write = tables.get_entry(group, record.id).write;
      !record.version && write && write->state != WriteState::kStaged) {
    load_record(tables, group, tables.decode_record(*write), /*removes_versions=*/false);
  }
  if (opens_upload(record)) load_parts(tables, group, record.key.upload_id);
  if (!closes_upload(record)) return;
  // Earlier records of the batch can remove parts, and so bring their count within one step.
  load_parts(tables, group, record.key.upload_id, 2 * kMaxPartsPerStep);
}

void load_log_record(IndexTables& tables, const LogRecord& record) {
  const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
  if (mutation != nullptr && !record.is_relocation) {
    load_write(tables, record.shard.group, mutation->write);
  } else if (const WriteId* id = record.find_id(); id != nullptr && !tables.is_fully_cached()) {
    load_blob(tables, record.shard.group, *id);
  }
}

}  // namespace dodeca::store
