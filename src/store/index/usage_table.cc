#include "store/index/usage_table.h"

namespace dodeca::store {

UsageTable::UsageTable(IndexReader& reader, const IndexHeader& header) : header_(header) {
  if (!header.is_usage_counted && header.usage_cursor.empty()) return;
  scan_index(reader, make_table_range(KeyPrefix::kUsage),
             [&](std::string_view key, std::string_view bytes) {
               rows_[parse_leading_group(key)][BucketId{parse_trailing_number(key)}].usage =
                   decode_value<BucketUsage>(bytes, reader.get_failure());
               return true;
             });
}

void UsageTable::update_row(ShardId shard, const WriteRecord& record, int sign) {
  if (shard.slot >= kUsageSlotCount) return;
  const BucketUsage usage = get_record_usage(record);
  if (usage == BucketUsage()) return;
  if (!header_.is_usage_counted && std::string_view(make_id_key(KeyPrefix::kEntry, shard.group,
                                                                record.id)) >= header_.usage_cursor)
    return;
  Row& row = rows_[shard.group][record.key.bucket];
  row.usage += {usage.object_count * sign, usage.size_bytes * sign};
  if (!std::exchange(row.is_dirty, true)) dirty_keys_.emplace_back(shard.group, record.key.bucket);
}

void UsageTable::sum_group(GroupId group, BucketUsages& sums) const {
  const auto rows = rows_.find(group);
  if (rows == rows_.end()) return;
  for (const auto& [bucket, row] : rows->second) {
    if (row.usage != BucketUsage()) sums[bucket] += row.usage;
  }
}

void UsageTable::collect_updates(IndexBatch& batch) {
  std::ranges::sort(dirty_keys_);
  for (const auto& [group, bucket] : dirty_keys_) {
    const NumericKey key(KeyPrefix::kUsage, to_integer(group), to_integer(bucket));
    if (const BucketUsage& usage = rows_[group][bucket].usage; usage != BucketUsage()) {
      add_encoded_value(batch, key, usage);
    } else {
      batch.add_update({key, std::nullopt});
    }
  }
}

void UsageTable::mark_clean() {
  for (const auto& [group, bucket] : std::exchange(dirty_keys_, {})) {
    Row& row = rows_[group][bucket];
    row.is_dirty = false;
    if (row.usage == BucketUsage()) rows_[group].erase(bucket);
  }
}

}  // namespace dodeca::store
