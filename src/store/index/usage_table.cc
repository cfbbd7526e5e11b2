#include "store/index/usage_table.h"

namespace dodeca::store {
namespace {

std::optional<BucketUsage> get_record_usage(const WriteRecord& record) {
  if (!record.version || record.version->is_tombstone) return std::nullopt;
  if (record.key.kind == KeyKind::kUpload) return BucketUsage{.upload_count = 1};
  if (record.key.kind == KeyKind::kPart) return BucketUsage{.part_bytes = record.get_object_size()};
  return BucketUsage{.object_count = 1, .object_bytes = record.get_object_size()};
}

}  // namespace

UsageTable::UsageTable(IndexReader& reader) {
  scan_index(reader, make_table_range(KeyPrefix::kUsage),
             [&](std::string_view key, std::string_view bytes) {
               entries_[parse_leading_group(key)][BucketId(parse_trailing_number(key))].usage =
                   decode_value<BucketUsage>(bytes, reader.get_failure());
               return true;
             });
}

void UsageTable::add_record(GroupId group, const WriteRecord& record) {
  if (const auto usage = get_record_usage(record)) modify_usage(group, record.key.bucket) += *usage;
}

void UsageTable::remove_record(GroupId group, const WriteRecord& record) {
  const std::optional<BucketUsage> usage = get_record_usage(record);
  if (!usage) return;
  BucketUsage& total = modify_usage(group, record.key.bucket);
  // No deletion depends on these counters, so an underflow does not stop the store.
  for (const auto counter : {&BucketUsage::object_count, &BucketUsage::object_bytes,
                             &BucketUsage::upload_count, &BucketUsage::part_bytes}) {
    total.*counter -= std::min(total.*counter, (*usage).*counter);
  }
}

void UsageTable::add_group_usage(GroupId group, UsageByBucket& totals) const {
  const auto buckets = entries_.find(group);
  if (buckets == entries_.end()) return;
  for (const auto& [bucket, entry] : buckets->second) {
    if (entry.usage != BucketUsage()) totals[bucket] += entry.usage;
  }
}

void UsageTable::collect_updates(IndexBatch& batch) {
  std::ranges::sort(dirty_keys_);
  for (const auto& [group, bucket] : dirty_keys_) {
    const NumericKey key(KeyPrefix::kUsage, to_integer(group), to_integer(bucket));
    if (const BucketUsage& usage = entries_[group][bucket].usage; usage != BucketUsage()) {
      add_encoded_value(batch, key, usage);
    } else {
      batch.add_update({key, std::nullopt});
    }
  }
}

void UsageTable::mark_clean() {
  for (const auto& [group, bucket] : std::exchange(dirty_keys_, {})) {
    Entry& entry = entries_[group][bucket];
    entry.is_dirty = false;
    if (entry.usage == BucketUsage()) entries_[group].erase(bucket);
    if (entries_[group].empty()) entries_.erase(group);
  }
}

BucketUsage& UsageTable::modify_usage(GroupId group, BucketId bucket) {
  Entry& entry = entries_[group][bucket];
  if (!std::exchange(entry.is_dirty, true)) dirty_keys_.emplace_back(group, bucket);
  return entry.usage;
}

}  // namespace dodeca::store
