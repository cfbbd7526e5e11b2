#include "store/index/staged_revisions.h"

#include "common/revision_id.h"

namespace dodeca::store {
namespace {

std::vector<WriteId> find_linked_revisions(IndexTables& tables, GroupId group,
                                           const WriteRecord& base) {
  std::vector<WriteId> ids;
  if (base.key.kind != KeyKind::kObject || !base.version || base.blobs.empty()) return ids;
  for (const BlobLink& link : tables.get_entry(group, base.blobs.front().id).blob.links) {
    if (is_revision_id(link.write, base.version->tag)) ids.push_back(link.write);
  }
  return ids;
}

}  // namespace

std::vector<WriteId> query_staged_revisions(IndexTables& tables, GroupId group,
                                            const ObjectKeyEntry& key, const KeyVersion& base) {
  if (key.staged_write_count == 0) return {};
  const std::optional<WriteEntry>& base_write = tables.get_entry(group, base.id).write;
  if (!base_write) return {};
  std::vector<WriteId> ids =
      find_linked_revisions(tables, group, tables.decode_record(*base_write));
  std::erase_if(ids, [&](const WriteId& id) {
    const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
    return !write || write->state != WriteState::kStaged;
  });
  return ids;
}

void load_staged_revisions(IndexTables& tables, GroupId group, const WriteRecord& base) {
  for (const WriteId& id : find_linked_revisions(tables, group, base)) {
    tables.get_entry(group, id);
    tables.summaries.load_ranges(group, id);
  }
}

}  // namespace dodeca::store
