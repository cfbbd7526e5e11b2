#pragma once

#include "common/eviction_list.h"
#include "object/cache/feed_window.h"
#include "protocol/copy_protocol.h"

namespace dodeca {

// The read copies in the memory of a home, and their marks, which it advances along the monitors'
// feeds. It evicts the least recently used copy. It does no I/O.
class CopyTable {
 public:
  struct Entry {
    std::uint64_t key_hash = 0;
    Tag tag;
    // A cursor that a feed has followed stands for the end of that feed, because an announcement of
    // the key removes it.
    ReadMark mark;
    ReadCopy copy;
  };

  explicit CopyTable(std::size_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), entries_(capacity_bytes) {}

  // Counts as a use. The pointer is null after a miss, and valid until the next change.
  const Entry* find_copy(std::uint64_t key_hash);
  // The same without a use.
  const Entry* peek_copy(std::uint64_t key_hash) const {
    const Entry* entry = entries_.find_value(key_hash);
    return entry != nullptr && entry->key_hash == key_hash ? entry : nullptr;
  }
  bool contains_key(std::uint64_t key_hash) const {
    return entries_.find_value(key_hash) != nullptr;
  }
  // Copies the bytes. Returns false, without an effect, if the table has a higher version, or as
  // much of this one.
  bool insert_copy(std::uint64_t key_hash, const Tag& tag, const ReadCopy& copy);
  // The next two have no effect unless the copy of the key has `tag`.
  void erase_copy(std::uint64_t key_hash, const Tag& tag);
  void attach_mark(std::uint64_t key_hash, const Tag& tag, const ReadMark& mark);
  ReadMark get_advanced_mark(const Entry& entry) const;

  FeedCursor get_feed_end(MonitorId monitor) const;
  void record_poll(const PollFeedResponse& response);

  std::size_t get_used_bytes() const { return entries_.get_total_weight(); }
  bool has_free_space() const { return get_used_bytes() < capacity_bytes_ / 8 * 7; }

 private:
  Entry* find_version(std::uint64_t key_hash, const Tag& tag);
  const FeedWindow* find_feed(FeedCursor cursor) const;

  std::size_t capacity_bytes_;
  LruMap<KeyHash, Entry> entries_;  // Keys with equal hashes replace each other.
  std::map<MonitorId, FeedWindow> feeds_;
};

}  // namespace dodeca
