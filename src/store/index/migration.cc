#include "store/index/migration.h"

#include "common/log.h"
#include "common/rare_path.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kEntriesPerStep = 128;
constexpr int kPauseFactor = 9;
// The runtime's clock may not advance within a step.
constexpr Duration kMinPause = 5ms;

struct MigratedEntry {
  std::string key;
  std::optional<WriteRecord> record;
  std::string object_key;
};

// Every row of a key belongs to one of its writes, so one pass over the writes reaches them all.
std::vector<MigratedEntry> load_next_entries(IndexTables& tables) {
  KeyRange range = make_table_range(KeyPrefix::kEntry);
  range.first = std::max(range.first, tables.index_header.migration_cursor);
  std::vector<MigratedEntry> entries;
  tables.entries.scan_range(range, [&](std::string_view key, const IdEntry& /*entry*/) {
    entries.push_back({std::string(key)});
    return entries.size() < kEntriesPerStep;
  });
  for (MigratedEntry& entry : entries) {
    const std::optional<WriteEntry>& write = tables.entries.get_value(entry.key).write;
    if (!write) continue;
    entry.record = tables.decode_record(*write);
    entry.object_key = make_object_key(entry.record->key, parse_leading_group(entry.key));
    tables.object_keys.get_value(entry.object_key);
  }
  return entries;
}

void rewrite_entry(IndexTables& tables, const MigratedEntry& entry) {
  count_rare_path("migration rewrites an index row");
  tables.entries.modify_value(entry.key);
  if (!entry.record) return;
  ObjectKeyEntry& key = tables.object_keys.modify_value(entry.object_key);
  if (entry.record->version && !key.versions.empty() &&
      key.versions.back().id == entry.record->id) {
    set_highest_version(key, *entry.record);
  }
}

Task<> pause_after_step(Runtime& runtime, IndexTables& tables, TimePoint start_time) {
  co_await runtime.sleep_for(std::max(kPauseFactor * (runtime.get_time() - start_time), kMinPause));
  while (tables.is_write_back_blocked()) co_await runtime.sleep_for(1s);
}

// The cursor and the rows change in one step, so no write is counted twice or missed.
void count_next_entries(IndexTables& tables) {
  IndexHeader& header = tables.index_header;
  KeyRange range = make_table_range(KeyPrefix::kEntry);
  range.first = std::max(range.first, header.usage_cursor);
  std::vector<std::pair<ShardId, WriteRecord>> records;
  std::size_t entry_count = 0;
  std::string next_key;
  tables.entries.scan_range(range, [&](std::string_view key, const IdEntry& entry) {
    const GroupId group = parse_leading_group(key);
    const ShardStatus* const shard = tables.find_shard(group);
    // A shard that is created later has no entry below the cursor yet.
    if (shard == nullptr || shard->id.slot >= kUsageSlotCount) {
      next_key = make_id_range(KeyPrefix::kEntry, group, {}).end;
      return false;
    }
    if (entry.write) records.emplace_back(shard->id, tables.decode_record(*entry.write));
    if (++entry_count == kEntriesPerStep) next_key = get_next_key(key);
    return next_key.empty();
  });
  if (!tables.reader.finish_reads()) return;
  header.is_usage_counted = next_key.empty();
  header.usage_cursor = std::move(next_key);
  for (const auto& [shard, record] : records) tables.usage.add_record(shard, record);
}

}  // namespace

Task<> count_existing_usage(Runtime& runtime, IndexTables& tables) {
  while (!tables.index_header.is_usage_counted && !tables.reader.get_failure().has_failed()) {
    const TimePoint start_time = runtime.get_time();
    co_await tables.run_step([&] {
      count_next_entries(tables);
      return true;
    });
    co_await pause_after_step(runtime, tables, start_time);
  }
}

Task<> migrate_index_rows(Runtime& runtime, IndexTables& tables) {
  IndexHeader& header = tables.index_header;
  std::uint64_t entry_count = 0;
  while (!header.is_migrated) {
    co_await tables.wait_for_write_back();
    const TimePoint start_time = runtime.get_time();
    const std::vector<MigratedEntry> entries =
        co_await tables.run_step([&] { return load_next_entries(tables); });
    if (tables.reader.get_failure().has_failed()) co_return;
    for (const MigratedEntry& entry : entries) rewrite_entry(tables, entry);
    entry_count += entries.size();
    header.is_migrated = entries.size() < kEntriesPerStep;
    header.migration_cursor = header.is_migrated ? "" : get_next_key(entries.back().key);
    tables.limit_memory();
    if (header.is_migrated) break;
    co_await pause_after_step(runtime, tables, start_time);
  }
  if (entry_count == 0) co_return;
  // After a failure, a restart repeats the last steps.
  std::ignore = co_await tables.flush();
  log_info("the index has format_version={}: rewrote entry_count={} since the start",
           header.format_version, entry_count);
}

}  // namespace dodeca::store
