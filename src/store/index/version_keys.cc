#include "store/index/version_keys.h"

namespace dodeca::store {

bool contains_version(const ObjectKeyEntry& entry, const KeyVersion& version) {
  return std::ranges::binary_search(entry.versions, version);
}

const ObjectKeyEntry& get_visible_entry(IndexTables& tables, GroupId group, const ObjectKey& key) {
  const ObjectKeyEntry& entry = tables.object_keys.get_value(make_object_key(key, group));
  if (key.kind != KeyKind::kVersion || *key.version_id != kNullVersionId) return entry;
  const ObjectKeyEntry& head =
      tables.object_keys.get_value(make_object_key(make_head_key(key), group));
  if (head.has_history || head.versions.empty()) return entry;
  // A withdrawal is no version of the name.
  if (head.versions.back().tag < Tag{.revisions = {{.counter = 1}}}) {
    return entry;
  }
  return entry.versions.empty() || entry.versions.back() < head.versions.back() ? head : entry;
}

}  // namespace dodeca::store
