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

void AuditWatchList::Writes::add_write(const ObjectKey& key, WriteId id) {
  WriteId& min_id = min_ids.try_emplace(key, id).first->second;
  min_id = std::min(min_id, id);
}

void AuditWatchList::Writes::add_omitted_id(WriteId id) {
  min_omitted_id = std::min(id, min_omitted_id.value_or(id));
}

void AuditWatchList::observe_write(GroupId group, const WriteRecord& record) {
  for (Watch& watch : watches_) {
    if (watch.group != group || !record.version || record.version->is_tombstone ||
        !is_object_or_version(record.key) || record.key.bucket == kTailBucket) {
      continue;
    }
    // The scan cannot return to a write behind its cursor.
    const bool is_ahead = record.id > std::max(watch.cursor, watch.next_cursor);
    if (watch.new_writes.min_ids.size() < (is_ahead ? kMaxKeyCount : 2 * kMaxKeyCount)) {
      watch.new_writes.add_write(find_version_key(record).value_or(record.key), record.id);
    } else if (is_ahead) {
      watch.new_writes.add_omitted_id(record.id);
    }
  }
}

std::uint64_t AuditWatchList::begin_page(GroupId group, std::optional<WriteId> cursor,
                                         TimePoint now) {
  std::erase_if(watches_, [now](const Watch& watch) { return watch.expiry_time < now; });
  const auto find_watch = [&](std::optional<WriteId> Watch::* member) {
    return std::ranges::find_if(watches_, [&](const Watch& other) {
      return cursor && other.group == group && other.*member == cursor;
    });
  };
  auto watch = find_watch(&Watch::next_cursor);
  if (watch == watches_.end()) {
    // A repeated request gets a copy, because the watch may be that of another audit.
    const auto earlier = find_watch(&Watch::cursor);
    Writes writes;
    if (earlier != watches_.end()) {
      writes = earlier->new_writes;
      for (const auto& [key, id] : earlier->reported_writes.min_ids) writes.add_write(key, id);
      if (const auto id = earlier->reported_writes.min_omitted_id) writes.add_omitted_id(*id);
    }
    if (watches_.size() == kMaxWatchCount)
      watches_.erase(std::ranges::min_element(watches_, {}, &Watch::expiry_time));
    watch = watches_.insert(
        watches_.end(), {.id = ++watch_count_, .group = group, .new_writes = std::move(writes)});
  }
  watch->cursor = cursor;
  watch->next_cursor.reset();
  watch->reported_writes = {};
  watch->expiry_time = now + kMaxPageDuration;
  return watch->id;
}

void AuditWatchList::finish_page(std::uint64_t watch_id, AuditResponse& response) {
  const auto watch = std::ranges::find(watches_, watch_id, &Watch::id);
  if (watch == watches_.end()) return;
  watch->reported_writes = std::exchange(watch->new_writes, {});
  if (const auto id = watch->reported_writes.min_omitted_id; id > watch->cursor)
    response.next_cursor = std::min(*id, response.next_cursor.value_or(*id));
  for (const auto& [key, id] : watch->reported_writes.min_ids) {
    if (!response.next_cursor || id < *response.next_cursor)
      response.object_records.push_back({{.id = id, .key = key}});
  }
  watch->next_cursor = response.next_cursor;
  if (!response.next_cursor) watches_.erase(watch);
}

}  // namespace dodeca
