// The part of LogApplier that tracks and removes garbage.

#include "store/index/log_applier.h"
#include "store/index/mutation_reads.h"
#include "store/index/upload_parts.h"
#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kKeysPerStep = 128;

GarbageSummary& get_summary(ShardStatus& shard, KeyPrefix table) {
  return table == KeyPrefix::kUnlinked ? shard.unlinked_blobs : shard.garbage_records;
}

// Finds the next keys of `range`, and calls load(key) for each. Returns nothing after a miss, and
// otherwise ends the step's reads. The cursor skips the index tombstones of the earlier steps, and
// is empty again at the end of the range.
template <class Table, class Load>
std::optional<std::vector<std::string>> take_keys(IndexReader& reader, Table& table, KeyRange range,
                                                  std::string& cursor, const Load& load) {
  if (!cursor.empty()) range.first = cursor;
  std::vector<std::string> keys;
  table.scan_range(range, [&](std::string_view key, const auto&... /*value*/) {
    keys.emplace_back(key);
    return keys.size() < kKeysPerStep;
  });
  std::ranges::for_each(keys, load);
  if (!reader.finish_reads()) return std::nullopt;
  cursor = keys.size() < kKeysPerStep ? "" : keys.back() + '\0';
  return keys;
}

}  // namespace

void LogApplier::set_garbage(ShardStatus& shard, KeyPrefix table, Epoch epoch, const WriteId& id,
                             bool is_member) {
  tables_.id_sets.set_membership(make_garbage_key(table, shard.id.group, epoch, id), is_member);
  GarbageSummary& summary = get_summary(shard, table);
  if (!is_member) {
    tables_.decrease_counter(summary.count, 1, "garbage_count");
  } else if (summary.count == 0) {
    summary = {1, epoch, epoch};
  } else {
    summary = {summary.count + 1, std::min(summary.min_epoch, epoch),
               std::max(summary.max_epoch, epoch)};
  }
}

// Returns the epoch that a horizon must exceed for collect_write to have an effect, if any does.
std::optional<Epoch> LogApplier::find_garbage_epoch(GroupId group, const ObjectKey& key,
                                                    const ObjectKeyEntry& key_entry,
                                                    const WriteId& id, const WriteEntry& write) {
  if (write.state != WriteState::kStaged && is_part_of_history(key, key_entry))
    return find_history_garbage_epoch(group, write);
  const std::optional<Epoch> epoch = dodeca::find_garbage_epoch(
      key_entry.get_versions(), id, write.begin_epoch, write.is_tombstone);
  if (key.kind != KeyKind::kPart) return epoch;
  return find_part_garbage_epoch(key, get_upload_entry(tables_, group, key).get_versions(), epoch);
}

void LogApplier::update_garbage_epoch(ShardStatus& shard, const ObjectKey& key,
                                      const ObjectKeyEntry& key_entry, WriteId id) {
  const std::optional<WriteEntry>& write = tables_.get_entry(shard.id.group, id).write;
  if (!write) return;
  const std::optional<Epoch> epoch = find_garbage_epoch(shard.id.group, key, key_entry, id, *write);
  if (epoch == write->garbage_epoch) return;
  const std::optional<Epoch> old_epoch =
      std::exchange(tables_.modify_entry(shard.id.group, id).write->garbage_epoch, epoch);
  if (old_epoch) set_garbage(shard, KeyPrefix::kGarbageWrite, *old_epoch, id, false);
  if (epoch) set_garbage(shard, KeyPrefix::kGarbageWrite, *epoch, id, true);
}

// One insertion or removal changes whether a version is the lowest only for the lowest two.
void LogApplier::update_lowest_versions(ShardStatus& shard, const ObjectKey& key,
                                        const ObjectKeyEntry& key_entry) {
  for (std::size_t index = 0; index < std::min<std::size_t>(key_entry.versions.size(), 2);
       ++index) {
    update_garbage_epoch(shard, key, key_entry, key_entry.versions[index].id);
  }
}

void LogApplier::update_part_garbage_epochs(ShardStatus& shard, const WriteRecord& record) {
  if (!opens_upload(record)) return;
  for (const WriteId& id : query_part_writes(tables_, shard.id.group, record.key.upload_id)) {
    const std::optional<WriteEntry>& write = tables_.get_entry(shard.id.group, id).write;
    if (!write) continue;
    const ObjectKey part_key = tables_.decode_record(*write).key;
    update_garbage_epoch(shard, part_key, get_key_entry(shard.id.group, part_key), id);
  }
}

void LogApplier::collect_write(ShardStatus& shard, const WriteId& id, Epoch horizon) {
  const GroupId group = shard.id.group;
  const std::optional<WriteEntry>& write = tables_.get_entry(group, id).write;
  if (!write) return;
  if (write->state == WriteState::kStaged) {
    remove_write(shard, id);
    return;
  }
  const WriteRecord record = tables_.decode_record(*write);
  const ObjectKey& key = record.key;
  const ObjectKeyEntry& key_entry = get_key_entry(group, key);
  if (is_part_of_history(key, key_entry) || !contains_version(key_entry, get_key_version(record)))
    return collect_history_write(shard, record, horizon);
  for (const KeyVersion& lower :
       std::vector(key_entry.versions.begin(), key_entry.versions.end())) {
    if (lower.id == id) break;
    remove_write(shard, lower.id);
  }
  if (find_garbage_epoch(group, key, key_entry, id, *write).value_or(horizon) < horizon) {
    remove_write(shard, id);
  }
  update_lowest_versions(shard, key, key_entry);
}

bool LogApplier::collect_garbage(GroupId group, KeyPrefix table, Epoch horizon,
                                 std::string& cursor) {
  ShardStatus& shard = modify_shard(group);
  GarbageSummary& summary = get_summary(shard, table);
  if (table == KeyPrefix::kGarbageWrite)
    shard.collected_horizon = std::max(shard.collected_horizon, horizon);
  if (!summary.has_items_before(horizon)) return true;
  const bool is_first_step = cursor.empty();
  MutationLoader loader(tables_);
  const auto keys = take_keys(
      tables_.reader, tables_.id_sets,
      {make_garbage_key(table, group, summary.min_epoch, {}),
       NumericKey(table, to_integer(group), horizon)},
      cursor, [&](std::string_view key) { loader.load_removal(group, parse_trailing_id(key)); });
  if (!keys) return false;
  for (const std::string& key : *keys) {
    if (table == KeyPrefix::kUnlinked) {
      release_blob_if_unlinked(shard, parse_trailing_id(key));
    } else {
      collect_write(shard, parse_trailing_id(key), horizon);
    }
  }
  // Items can arrive behind the cursor, so only an empty scan of the whole range raises the bound.
  const bool is_finished = is_first_step && keys->empty();
  if (is_finished) summary.min_epoch = horizon;
  tables_.limit_memory();
  return is_finished;
}

void LogApplier::discard_write(GroupId group, const WriteId& id) {
  const std::optional<WriteEntry>& write = tables_.get_entry(group, id).write;
  if (!write) return;
  const ObjectKey object_key = tables_.decode_record(*write).key;
  remove_write(modify_shard(group), id, {.keeps_blobs = true});
  update_lowest_versions(modify_shard(group), object_key, get_key_entry(group, object_key));
}

bool LogApplier::discard_record(GroupId group, const WriteId& id) {
  MutationLoader(tables_).load_removal(group, id);
  if (!tables_.reader.finish_reads()) return false;
  discard_write(group, id);
  tables_.limit_memory();
  return true;
}

bool LogApplier::remove_closed_parts() {
  const std::optional<std::string> key = find_closed_upload(tables_);
  if (!key) return true;
  const GroupId group = parse_leading_group(*key);
  const UploadId upload = parse_closed_upload(*key);
  const std::vector<WriteId> ids = query_part_writes(tables_, group, upload, kMaxPartsPerStep);
  MutationLoader loader(tables_);
  for (const WriteId& id : ids) loader.load_removal(group, id);
  if (!tables_.reader.finish_reads()) return false;
  for (const WriteId& id : ids) remove_write(modify_shard(group), id);
  if (ids.size() < kMaxPartsPerStep) {
    tables_.id_sets.set_membership(make_closed_upload_key(group, upload), false);
  }
  tables_.limit_memory();
  return false;
}

bool LogApplier::discard_records(GroupId group, std::string& cursor) {
  modify_shard(group).collected_horizon = 0;
  MutationLoader loader(tables_);
  const auto keys = take_keys(
      tables_.reader, tables_.entries, make_id_range(KeyPrefix::kEntry, group, {}), cursor,
      [&](std::string_view key) { loader.load_removal(group, parse_trailing_id(key)); });
  if (!keys) return false;
  for (const std::string& key : *keys) discard_write(group, parse_trailing_id(key));
  tables_.limit_memory();
  return cursor.empty();
}

bool LogApplier::drop_keys(KeyRange range, bool is_hidden, std::string& cursor) {
  if (is_hidden) range = {toggle_hidden_key(range.first), toggle_hidden_key(range.end)};
  const auto get_entry = [&](std::string_view key) -> const ObjectKeyEntry& {
    return tables_.object_keys.get_value(is_hidden ? toggle_hidden_key(key) : std::string(key));
  };
  MutationLoader loader(tables_);
  const auto load_versions = [&](std::string_view key) {
    for (const KeyVersion& version : get_entry(key).versions) {
      loader.load_removal(GroupId(parse_trailing_number(key)), version.id);
    }
  };
  const auto keys = take_keys(tables_.reader, tables_.object_keys, range, cursor, load_versions);
  if (!keys) return false;
  for (const std::string& key : *keys) {
    const auto group = GroupId(parse_trailing_number(key));
    if (tables_.find_shard(group) == nullptr) continue;
    const auto& versions = get_entry(key).versions;
    for (const KeyVersion& version : std::vector(versions.begin(), versions.end())) {
      remove_write(modify_shard(group), version.id);
    }
  }
  tables_.limit_memory();
  return cursor.empty();
}

}  // namespace dodeca::store
