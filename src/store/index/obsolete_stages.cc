#include "store/index/obsolete_stages.h"

#include "record/linking_write_id.h"
#include "record/tag_revision.h"

namespace dodeca::store {
namespace {

std::vector<WriteId> find_linking_writes(IndexTables& tables, GroupId group,
                                         const WriteRecord& record, bool includes_revisions) {
  std::vector<WriteId> ids;
  if (record.key.kind != KeyKind::kObject || !record.version || record.blobs.empty()) return ids;
  // A completion of release 0.2 has no origin, and does not prevent a second one.
  const std::optional<UploadId>& upload_id = record.version->attributes.upload_id;
  const bool is_only_completion = upload_id && has_origin(record.id, upload_id->write_id);
  for (const BlobLink& link : tables.get_entry(group, record.blobs.front().id).blob.links) {
    if ((includes_revisions && has_origin(link.write, record.version->tag.write_id)) ||
        (is_only_completion && has_origin(link.write, upload_id->write_id))) {
      ids.push_back(link.write);
    }
  }
  return ids;
}

}  // namespace

std::vector<WriteId> query_obsolete_stages(IndexTables& tables, GroupId group,
                                           const ObjectKeyEntry& key, const KeyVersion& superseded,
                                           const Tag& successor) {
  if (key.staged_write_count == 0) return {};
  const std::optional<WriteEntry>& superseded_write = tables.get_entry(group, superseded.id).write;
  if (!superseded_write) return {};
  const WriteRecord record = tables.decode_record(*superseded_write);
  std::vector<WriteId> ids =
      find_linking_writes(tables, group, record, !has_same_content(superseded.tag, successor));
  std::erase_if(ids, [&](const WriteId& id) {
    const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
    // The rows of other blobs are not loaded.
    return !write || write->state != WriteState::kStaged ||
           tables.decode_record(*write).blobs != record.blobs;
  });
  return ids;
}

void load_obsolete_stages(IndexTables& tables, GroupId group, const WriteRecord& record) {
  for (const WriteId& id :
       find_linking_writes(tables, group, record, /*includes_revisions=*/true)) {
    tables.get_entry(group, id);
    tables.summaries.load_ranges(group, id);
  }
}

}  // namespace dodeca::store
