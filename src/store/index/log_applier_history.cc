// The part of LogApplier for names with a history. Each of their entries follows the rules of
// record/supersession.h by itself, and a write stays as long as one entry has it.

#include "record/null_removal.h"
#include "store/index/log_applier.h"
#include "store/index/version_keys.h"

namespace dodeca::store {

void LogApplier::begin_history(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record) {
  if (key.has_history || record.key.kind != KeyKind::kObject || is_unversioned(*record.version))
    return;
  key.has_history = true;
  if (key.versions.empty()) return;
  for (const KeyVersion& version : std::vector(key.versions.begin(), key.versions.end())) {
    const std::optional<WriteEntry>& write = tables_.get_entry(shard.id.group, version.id).write;
    if (!write) continue;
    register_version(shard, key, tables_.decode_record(*write));
    update_garbage_epoch(shard, record.key, key, version.id);
  }
  const ObjectKey null_key = make_version_key(record.key, kNullVersionId);
  update_lowest_versions(shard, null_key, get_key_entry(shard.id.group, null_key));
}

ObjectKeyEntry* LogApplier::find_version_entry(GroupId group, const ObjectKeyEntry& key,
                                               const WriteRecord& record) {
  // The flag ends with the last head, which the record of a version can outlive.
  if (record.key.kind != KeyKind::kObject || !record.version ||
      (!key.has_history && contains_version(key, get_key_version(record)))) {
    return nullptr;
  }
  const std::optional<ObjectKey> version_key = find_version_key(record);
  if (!version_key) return nullptr;
  return &tables_.object_keys.modify_value(make_object_key(*version_key, group));
}

boost::container::small_vector<ObjectKeyEntry*, 2> LogApplier::find_entries(
    GroupId group, const WriteRecord& record) {
  boost::container::small_vector<ObjectKeyEntry*, 2> entries;
  if (!record.version) return entries;  // A read of the index has failed.
  ObjectKeyEntry& key = tables_.object_keys.modify_value(make_object_key(record.key, group));
  for (ObjectKeyEntry* entry : {&key, find_version_entry(group, key, record)}) {
    if (entry != nullptr && contains_version(*entry, get_key_version(record)))
      entries.push_back(entry);
  }
  return entries;
}

void LogApplier::drop_history_version(ShardStatus& shard, ObjectKeyEntry& key, KeyVersion version) {
  erase_version(key, version);
  const std::optional<WriteEntry>& write = tables_.get_entry(shard.id.group, version.id).write;
  if (!write) return;
  const WriteRecord record = tables_.decode_record(*write);
  const auto entries = find_entries(shard.id.group, record);
  if (entries.empty()) return remove_write(shard, version.id);
  update_garbage_epoch(shard, make_version_key(record.key, {}), *entries.front(), version.id);
  update_version_removal(shard, record);
}

void LogApplier::update_version_removal(ShardStatus& shard, const WriteRecord& record) {
  if (const std::optional<ObjectKey> key = find_version_key(record))
    update_lowest_versions(shard, *key, get_key_entry(shard.id.group, *key));
  if (record.key.kind != KeyKind::kObject || !may_precede_null_removal(record.version->tag)) return;
  const ObjectKey null_key = make_version_key(record.key, kNullVersionId);
  update_lowest_versions(shard, null_key, get_key_entry(shard.id.group, null_key));
}

bool LogApplier::is_removal_unfinished(GroupId group, const WriteRecord& removal) {
  const ObjectKey& key = removal.key;
  // A gateway can miss a removal that the owners of release 0.4.0 have collected.
  const bool compares_tags =
      key.version_id == kNullVersionId && tables_.index_header.format_version >= kFeatureVersion5;
  return std::ranges::any_of(
      get_key_entry(group, make_head_key(key)).versions, [&](const KeyVersion& version) {
        if (compares_tags && may_precede_null_removal(version.tag) &&
            precedes_null_removal(version.tag, removal.version->tag)) {
          return true;
        }
        const std::optional<WriteEntry>& write = tables_.get_entry(group, version.id).write;
        return write && find_version_key(tables_.decode_record(*write)) == key;
      });
}

void LogApplier::erase_from_entries(ShardStatus& shard, ObjectKeyEntry& key,
                                    const WriteRecord& record) {
  ObjectKeyEntry* version_key = find_version_entry(shard.id.group, key, record);
  erase_version(key, get_key_version(record));
  if (version_key != nullptr) erase_version(*version_key, get_key_version(record));
  if (version_key != nullptr || key.has_history) update_version_removal(shard, record);
}

std::optional<Epoch> LogApplier::find_history_garbage_epoch(GroupId group,
                                                            const WriteEntry& write) {
  const WriteRecord record = tables_.decode_record(write);
  const bool is_removal = write.is_tombstone && record.key.kind == KeyKind::kVersion &&
                          record.version->kind != WriteKind::kWithdrawal;
  const bool is_collectable =
      write.is_tombstone && !(is_removal && is_removal_unfinished(group, record));
  std::optional<Epoch> min_epoch;
  for (const ObjectKeyEntry* entry : find_entries(group, record)) {
    const std::optional<Epoch> epoch = dodeca::find_garbage_epoch(
        entry->get_versions(), record.id, write.begin_epoch, is_collectable);
    if (epoch) min_epoch = std::min(*epoch, min_epoch.value_or(*epoch));
  }
  return min_epoch;
}

void LogApplier::collect_history_write(ShardStatus& shard, const WriteRecord& record,
                                       Epoch horizon) {
  const GroupId group = shard.id.group;
  const auto entries = find_entries(group, record);
  for (ObjectKeyEntry* entry : entries) {
    while (!entry->versions.empty() && entry->versions.front() < get_key_version(record))
      drop_history_version(shard, *entry, entry->versions.front());
  }
  const std::optional<WriteEntry>& write = tables_.get_entry(group, record.id).write;
  if (write && find_history_garbage_epoch(group, *write).value_or(horizon) < horizon)
    remove_write(shard, record.id);
  for (const ObjectKeyEntry* entry : entries)
    update_lowest_versions(shard, make_version_key(record.key, {}), *entry);
}

}  // namespace dodeca::store
