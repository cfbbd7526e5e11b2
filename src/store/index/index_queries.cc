#include "store/index/index_queries.h"

#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

// Calls visitor(group, key, entry) for the keys of `range` that have a visible version, and
// skip_key(group, key) for the others, until either returns false. After a miss of the visitor, the
// scan continues only to collect further ones.
template <class SkipKey, class Visitor>
void scan_versioned_keys(IndexTables& tables, const KeyRange& range, const SkipKey& skip_key,
                         const Visitor& visitor) {
  constexpr std::size_t kMaxMissCount = 64;
  const std::size_t old_miss_count = tables.reader.get_miss_count();
  tables.object_keys.scan_range(range, [&](std::string_view key, const ObjectKeyEntry& entry) {
    const auto group = GroupId(parse_trailing_number(key));
    const ShardStatus* shard = tables.find_shard(group);
    if (shard == nullptr || shard->is_being_removed || entry.versions.empty())
      return skip_key(group, key);
    const std::size_t miss_count = tables.reader.get_miss_count();
    const bool should_continue = visitor(group, key, entry);
    if (tables.reader.get_miss_count() == miss_count) return should_continue;
    return tables.reader.get_miss_count() - old_miss_count < kMaxMissCount;
  });
}

// Returns the first leaf below `parent` that has a write and does not end before `id`.
std::optional<SummaryRange> find_next_leaf(IndexTables& tables, GroupId group, SummaryRange parent,
                                           const WriteId& id) {
  if (parent.level == kLeafLevel) return parent;
  for (const RangeSummary& child : tables.summaries.list_children(group, parent)) {
    if (child.range < get_summary_range(id, child.range.level)) continue;
    if (const auto leaf = find_next_leaf(tables, group, child.range, id)) return leaf;
  }
  return std::nullopt;
}

}  // namespace

std::vector<RowIndex> query_missing_rows(IndexTables& tables, GroupId group,
                                         const BlobReference& blob) {
  const RowIndex row_count = get_row_count(blob.size);
  std::vector<RowIndex> rows;
  RowIndex row = 0;
  for (const Extent& extent :
       clip_extents(tables.get_entry(group, blob.id).blob.extents, 0, row_count)) {
    while (row < extent.rows.first_row) rows.push_back(row++);
    row = extent.rows.get_end_row();
  }
  while (row < row_count) rows.push_back(row++);
  return rows;
}

std::optional<StoredWrite> query_write(IndexTables& tables, GroupId group, const WriteId& id) {
  const std::optional<WriteEntry>& write = tables.get_entry(group, id).write;
  if (!write) return std::nullopt;
  return StoredWrite{tables.decode_record(*write), write->incomplete_blob_count == 0};
}

KeyState query_key_state(IndexTables& tables, GroupId group, const ObjectKey& key) {
  const ObjectKeyEntry& entry = get_visible_entry(tables, group, key);
  KeyState state{.has_staged_writes = entry.staged_write_count > 0};
  if (!entry.versions.empty()) state.highest_tag = entry.versions.back().tag;
  return state;
}

std::optional<StoredWrite> query_highest_version(IndexTables& tables, GroupId group,
                                                 const ObjectKey& key) {
  const ObjectKeyEntry& entry = get_visible_entry(tables, group, key);
  if (entry.versions.empty()) return std::nullopt;
  return query_write(tables, group, entry.versions.back().id);
}

std::optional<StoredWrite> query_saved_version(IndexTables& tables, GroupId group,
                                               const ObjectKey& key) {
  const ObjectKeyEntry& entry = tables.object_keys.get_value(make_object_key(key, group));
  if (!entry.is_lowest_saved || entry.versions.empty()) return std::nullopt;
  return query_write(tables, group, entry.versions.front().id);
}

std::vector<WriteSummary> query_writes(IndexTables& tables, GroupId group, const WriteId& first_id,
                                       int level, std::size_t max_count) {
  std::vector<WriteSummary> writes;
  if (max_count == 0) return writes;
  KeyRange range = make_id_range(KeyPrefix::kEntry, group, first_id);
  if (level > 0) {
    const std::uint64_t last_timestamp =
        first_id.timestamp_us | ((1ULL << kSummaryShifts.at(level - 1)) - 1);
    range.end = get_next_key(make_id_key(KeyPrefix::kEntry, group, {last_timestamp, UINT64_MAX}));
  }
  // After a discard of the records, a shard can have any number of blobs without a write.
  constexpr std::size_t kMaxGapCount = 128;
  const std::size_t miss_count = tables.reader.get_miss_count();
  for (std::optional<SummaryRange> leaf;;) {
    std::optional<WriteId> next_id;
    std::size_t gap_count = 0;
    tables.entries.scan_range(range, [&](std::string_view key, const IdEntry& entry) {
      const WriteId id = parse_trailing_id(key);
      if (entry.write) {
        writes.push_back(summarize_write(tables.decode_record(*entry.write)));
      } else if (++gap_count >= kMaxGapCount && get_summary_range(id, kLeafLevel) != leaf) {
        next_id = id;
      }
      return !next_id && writes.size() < max_count;
    });
    leaf = next_id ? find_next_leaf(tables, group, {}, *next_id) : std::nullopt;
    if (!leaf || tables.reader.get_miss_count() != miss_count) return writes;
    range.first = make_id_key(KeyPrefix::kEntry, group,
                              std::max(*next_id, WriteId{leaf->prefix << kSummaryShifts.back()}));
    if (range.first >= range.end) return writes;
  }
}

std::vector<WriteId> query_incomplete_writes(IndexTables& tables, GroupId group,
                                             const WriteId& first_id, std::size_t max_count,
                                             WriteId& lower_bound) {
  std::vector<WriteId> ids;
  const ShardStatus* shard = tables.find_shard(group);
  // Stopping at the counter avoids a scan of the tombstones after the last member.
  max_count = std::min<std::size_t>(max_count, shard ? shard->incomplete_write_count : 0);
  if (max_count == 0) return ids;
  tables.id_sets.scan_range(
      make_id_range(KeyPrefix::kIncomplete, group, std::max(first_id, lower_bound)),
      [&](std::string_view key) {
        ids.push_back(parse_trailing_id(key));
        return ids.size() < max_count;
      });
  if (first_id <= lower_bound && !ids.empty()) lower_bound = ids.front();
  return ids;
}

std::vector<UnlinkedBlob> query_unlinked_blobs(IndexTables& tables, GroupId group,
                                               const UnlinkedBlob& first, std::size_t max_count) {
  std::vector<BlobId> ids;
  const ShardStatus* shard = tables.find_shard(group);
  // Stopping at the counter avoids a scan of the tombstones after the last member.
  max_count = std::min<std::size_t>(max_count, shard ? shard->unlinked_blobs.count : 0);
  if (max_count == 0) return {};
  tables.id_sets.scan_range(
      {make_garbage_key(KeyPrefix::kUnlinked, group, first.begin_epoch, first.id),
       make_garbage_key(KeyPrefix::kUnlinked, group,
                        std::max(shard->unlinked_blobs.max_epoch, first.begin_epoch) + 1, {})},
      [&](std::string_view key) {
        ids.push_back(parse_trailing_id(key));
        return ids.size() < max_count;
      });
  std::vector<UnlinkedBlob> blobs;
  for (const BlobId& id : ids) {
    const BlobEntry& entry = tables.get_entry(group, id).blob;
    UnlinkedBlob& blob = blobs.emplace_back(entry.begin_epoch, id, 0, entry.placement_hash);
    for (const Extent& extent : entry.extents) {
      if (extent.is_quarantined || extent.rows.block_size != kMaxBlockSize) break;
      blob.end_row = extent.rows.get_end_row();
    }
  }
  return blobs;
}

std::vector<GarbageWrite> query_garbage_writes(IndexTables& tables, GroupId group,
                                               const GarbageWrite& first, std::size_t max_count) {
  std::vector<GarbageWrite> writes;
  const ShardStatus* shard = tables.find_shard(group);
  if (max_count == 0 || shard == nullptr || !shard->garbage_records.has_items_from(first.epoch))
    return writes;
  tables.id_sets.scan_range(
      {make_garbage_key(KeyPrefix::kGarbageWrite, group, first.epoch, first.id),
       make_garbage_key(KeyPrefix::kGarbageWrite, group, shard->garbage_records.max_epoch + 1, {})},
      [&](std::string_view key) {
        writes.push_back({parse_garbage_epoch(key), parse_trailing_id(key)});
        return writes.size() < max_count;
      });
  return writes;
}

std::vector<RangeSummary> query_child_summaries(IndexTables& tables, GroupId group,
                                                SummaryRange parent) {
  return tables.summaries.list_children(group, parent);
}

void query_versions(IndexTables& tables, const KeyRange& range,
                    const std::function<bool(GroupId, const StoredWrite&)>& visitor) {
  scan_versioned_keys(
      tables, range, [](GroupId /*group*/, std::string_view /*key*/) { return true; },
      [&](GroupId group, std::string_view /*key*/, const ObjectKeyEntry& entry) {
        const std::optional<StoredWrite> write =
            query_write(tables, group, entry.versions.back().id);
        return write && visitor(group, *write);
      });
}

void query_version_summaries(IndexTables& tables, const KeyRange& range,
                             const std::function<bool(GroupId, VersionSummary&&)>& visitor,
                             const std::function<bool(GroupId, std::string)>& skip_key) {
  const auto skip_row = [&](GroupId group, std::string_view key) {
    return skip_key(group, parse_object_key_name(key));
  };
  const auto visit_row = [&](GroupId group, std::string_view key, const ObjectKeyEntry& entry) {
    std::optional<VersionSummary> summary = find_highest_summary(key, entry);
    if (!summary) {
      const std::optional<StoredWrite> write = query_write(tables, group, entry.versions.back().id);
      if (!write) return false;
      summary = summarize_version(write->record);
      summary->index_name = parse_object_key_name(key);
      summary->is_tombstone = is_listed_as_tombstone(entry, *write->record.version);
    }
    summary->has_staged_writes = entry.staged_write_count > 0;
    return visitor(group, std::move(*summary));
  };
  scan_versioned_keys(tables, range, skip_row, visit_row);
}

}  // namespace dodeca::store
