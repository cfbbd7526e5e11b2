#include "store/index/obsolete_stages.h"

namespace dodeca::store {

std::span<const BlobLink> get_stage_candidates(IndexTables& tables, GroupId group,
                                               const WriteRecord& record) {
  if (!may_have_obsolete_stages(record.key) || !record.version || record.blobs.empty()) return {};
  const auto& links = tables.get_entry(group, record.blobs.front().id).blob.links;
  return {links.data(), links.size()};
}

std::vector<WriteId> query_obsolete_stages(IndexTables& tables, GroupId group,
                                           const ObjectKeyEntry& key, const KeyVersion& superseded,
                                           const Tag& successor) {
  if (key.staged_write_count == 0) return {};
  const std::optional<WriteEntry>& superseded_write = tables.get_entry(group, superseded.id).write;
  if (!superseded_write) return {};
  const WriteRecord record = tables.decode_record(*superseded_write);
  std::vector<WriteId> ids;
  for (const BlobLink& link : get_stage_candidates(tables, group, record)) {
    const std::optional<WriteEntry>& write = tables.get_entry(group, link.write).write;
    if (write && write->state == WriteState::kStaged &&
        is_obsolete_stage(tables.decode_record(*write), record, successor)) {
      ids.push_back(link.write);
    }
  }
  return ids;
}

}  // namespace dodeca::store
