#include "node/services/audit_watch_list.h"

#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr Duration kMaxPageDuration = 1h;
// These bound the memory for audits that have been interrupted, and the size of a response.
constexpr std::size_t kMaxWatchCount = 256;
constexpr std::size_t kMaxKeyCount = 4096;

}  // namespace

void AuditWatchList::observe_write(GroupId group, const WriteRecord& record) {
  for (Watch& watch : watches_) {
    if (watch.group != group || watch.min_ids.size() == kMaxKeyCount || !record.version ||
        record.version->is_tombstone || !is_object_or_version(record.key) ||
        record.key.bucket == kTailBucket) {
      continue;
    }
    WriteId& min_id =
        watch.min_ids.try_emplace(find_version_key(record).value_or(record.key), record.id)
            .first->second;
    min_id = std::min(min_id, record.id);
  }
}

std::uint64_t AuditWatchList::begin_page(GroupId group, std::optional<WriteId> cursor,
                                         TimePoint now) {
  std::erase_if(watches_, [now](const Watch& watch) { return watch.expiry_time < now; });
  auto watch = std::ranges::find_if(
      watches_, [&](const Watch& other) { return other.group == group && other.cursor == cursor; });

  if (watch == watches_.end()) {
    if (watches_.size() == kMaxWatchCount) watches_.pop_front();
    watch = watches_.insert(watches_.end(), {++watch_count_, group});
  }
  watch->cursor = WriteId();  // No request has this one, so no other audit shares the watch.
  watch->expiry_time = now + kMaxPageDuration;
  return watch->id;
}

void AuditWatchList::finish_page(std::uint64_t watch_id, AuditResponse& response) {
  const auto watch = std::ranges::find(watches_, watch_id, &Watch::id);
  if (watch == watches_.end()) return;
  for (const auto& [key, id] : std::exchange(watch->min_ids, {})) {
    if (!response.next_cursor || id < *response.next_cursor)
      response.object_records.push_back({{.id = id, .key = key}});
  }
  watch->cursor = response.next_cursor;
  if (!response.next_cursor) watches_.erase(watch);
}

}  // namespace dodeca
