#include "store/index/obsolete_stages.h"

namespace dodeca::store {
namespace {

// Returns the other writes that link the first blob of the object version `record`.
std::vector<WriteId> find_linking_writes(IndexTables& tables, GroupId group,
                                         const WriteRecord& record) {
  std::vector<WriteId> ids;
  if (record.key.kind != KeyKind::kObject || !record.version || record.blobs.empty()) return ids;
  for (const BlobLink& link : tables.get_entry(group, record.blobs.front().id).blob.links) {
    if (link.write != record.id) ids.push_back(link.write);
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
  std::vector<WriteId> ids = find_linking_writes(tables, group, record);
  std::erase_if(ids, [&](const WriteId& id) {
    const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
    return !write || write->state != WriteState::kStaged ||
           !is_obsolete_stage(tables.decode_record(*write), record, successor);
  });
  return ids;
}

void load_obsolete_stages(IndexTables& tables, GroupId group, const WriteRecord& record) {
  for (const WriteId& id : find_linking_writes(tables, group, record)) {
    tables.get_entry(group, id);
    tables.summaries.load_ranges(group, id);
  }
}

}  // namespace dodeca::store
