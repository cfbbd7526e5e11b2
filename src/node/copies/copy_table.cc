#include "node/copies/copy_table.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

constexpr std::size_t kEntryOverheadBytes = 448;
// A mark that arrives more announcements behind a feed loses that cursor.
constexpr std::size_t kFeedWindowCapacity = 4096;
// Bounds a mark that is merged from those of many monitor processes.
constexpr std::size_t kMaxCursorCount = 8;

// A slice of a request would keep its whole receive buffer allocated.
ReadCopy copy_to_heap(const ReadCopy& source) {
  const std::size_t content_size = get_total_size(source.content);
  Buffer bytes = Buffer::allocate(source.record.size() + content_size);
  char* output = std::ranges::copy(source.record.get_view(), bytes.get_mutable_data()).out;
  for (const Buffer& part : source.content) output = std::ranges::copy(part.get_view(), output).out;
  ReadCopy copy{bytes.take_prefix(source.record.size()), source.record_checksum,
                source.content_checksum};
  if (content_size > 0) copy.content = {std::move(bytes)};
  return copy;
}

}  // namespace

const CopyTable::Entry* CopyTable::find_copy(std::uint64_t key_hash) {
  const Entry* entry = entries_.use_value(key_hash);
  return entry != nullptr && entry->key_hash == key_hash ? entry : nullptr;
}

CopyTable::Entry* CopyTable::find_version(std::uint64_t key_hash, const Tag& tag) {
  Entry* entry = entries_.find_value(key_hash);
  return entry != nullptr && entry->key_hash == key_hash && entry->tag == tag ? entry : nullptr;
}

bool CopyTable::insert_copy(std::uint64_t key_hash, const Tag& tag, const ReadCopy& copy) {
  ReadMark mark;
  if (const Entry* entry = find_copy(key_hash); entry != nullptr && entry->tag >= tag) {
    if (entry->tag > tag || !entry->copy.content.empty() || copy.content.empty()) return false;
    mark = entry->mark;
  }
  // The allocator's size classes add an eighth on average.
  const std::size_t byte_count =
      kEntryOverheadBytes + (copy.record.size() + get_total_size(copy.content)) / 8 * 9;
  if (byte_count > capacity_bytes_) {
    entries_.erase_value(key_hash);
  } else {
    entries_.put_value(key_hash, byte_count) = {key_hash, tag, std::move(mark), copy_to_heap(copy)};
  }
  return true;
}

void CopyTable::erase_copy(std::uint64_t key_hash, const Tag& tag) {
  if (find_version(key_hash, tag) != nullptr) entries_.erase_value(key_hash);
}

void CopyTable::attach_mark(std::uint64_t key_hash, const Tag& tag, const ReadMark& mark) {
  Entry* entry = find_version(key_hash, tag);
  if (entry == nullptr || mark.witness_epoch < entry->mark.witness_epoch) return;
  std::vector<FeedCursor>& cursors = entry->mark.cursors;
  if (std::exchange(entry->mark.witness_epoch, mark.witness_epoch) < mark.witness_epoch) {
    cursors.clear();
  }
  for (const FeedCursor& cursor : mark.cursors) {
    const FeedWindow* feed = find_feed(cursor);
    if (feed != nullptr && !feed->is_clean_since(cursor, key_hash)) {
      count_rare_path("home drops a cursor that arrives behind an announcement");
      continue;
    }
    std::erase_if(cursors, [&](FeedCursor other) { return other.process_id == cursor.process_id; });
    if (cursors.size() == kMaxCursorCount) cursors.erase(cursors.begin());
    cursors.push_back(cursor);
  }
}

ReadMark CopyTable::get_advanced_mark(const Entry& entry) const {
  ReadMark mark = entry.mark;
  for (FeedCursor& cursor : mark.cursors) {
    if (const FeedWindow* feed = find_feed(cursor)) {
      cursor.position = std::max(cursor.position, feed->get_end().position);
    }
  }
  return mark;
}

// Returns the feed that has followed `cursor`, or null.
const FeedWindow* CopyTable::find_feed(FeedCursor cursor) const {
  for (const auto& [monitor, feed] : feeds_) {
    if (feed.has_followed_since(cursor)) return &feed;
  }
  return nullptr;
}

FeedCursor CopyTable::get_feed_end(MonitorId monitor) const {
  const auto feed = feeds_.find(monitor);
  return feed != feeds_.end() ? feed->second.get_end() : FeedCursor{};
}

void CopyTable::record_poll(const PollFeedResponse& response) {
  FeedWindow& feed = feeds_.try_emplace(response.monitor, kFeedWindowCapacity).first->second;
  const std::span<const KeyHash> key_hashes = feed.append_response(response);
  const FeedCursor end = feed.get_end();
  std::uint64_t position = end.position - key_hashes.size();
  for (const KeyHash key_hash : key_hashes) {
    if (Entry* entry = entries_.find_value(key_hash)) {
      std::erase_if(entry->mark.cursors, [&](FeedCursor cursor) {
        return cursor.process_id == end.process_id && cursor.position <= position;
      });
    }
    ++position;
  }
}

}  // namespace dodeca
