#include "store/index/upload_parts.h"

#include "record/index_name.h"

namespace dodeca::store {

const ObjectKeyEntry& get_upload_entry(IndexTables& tables, GroupId group, const ObjectKey& part) {
  return tables.object_keys.get_value(
      make_object_key(make_upload_key(part, part.upload_id), group));
}

void set_part_write_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                            bool is_present) {
  if (record.key.kind != KeyKind::kPart) return;
  tables.id_sets.set_membership(make_part_write_key(group, record.key.upload_id, record.id),
                                is_present);
}

std::vector<WriteId> query_part_writes(IndexTables& tables, GroupId group, const UploadId& upload,
                                       std::size_t max_count) {
  std::vector<WriteId> ids;
  tables.id_sets.scan_range(
      {make_part_write_key(group, upload, {}),
       get_next_key(make_part_write_key(group, upload, {UINT64_MAX, UINT64_MAX}))},
      [&](std::string_view key) {
        ids.push_back(parse_trailing_id(key));
        return ids.size() < max_count;
      });
  return ids;
}

std::optional<std::string> find_closed_upload(IndexTables& tables) {
  std::optional<std::string> first_key;
  tables.id_sets.scan_range(make_table_range(KeyPrefix::kClosedUpload), [&](std::string_view key) {
    first_key = key;
    return false;
  });
  return first_key;
}

bool is_part_of_closed_upload(IndexTables& tables, GroupId group, const ObjectKey& key) {
  if (key.kind != KeyKind::kPart) return false;
  const ObjectKeyEntry& upload = get_upload_entry(tables, group, key);
  if (!upload.is_lowest_saved) return false;
  const std::optional<WriteEntry>& write =
      tables.get_entry(group, upload.versions.front().id).write;
  return write && write->is_tombstone;
}

}  // namespace dodeca::store
