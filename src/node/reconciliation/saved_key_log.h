#pragma once

#include <deque>

#include "common/result.h"
#include "common/time.h"
#include "record/write_record.h"

namespace dodeca {

// The keys of the saved versions that a node has recently stored, in all groups. Only such a
// version removes a write under an unchanged fence, so these keys tell a puller what may have
// replaced the writes that its walk has missed. Positions are valid for one process.
class SavedKeyLog {
 public:
  static constexpr Duration kRetention = 30s;
  static constexpr std::size_t kMaxByteCount = 16 << 20;

  void append_key(GroupId group, const ObjectKey& key, TimePoint now);
  // Returns the position of the next entry.
  std::uint64_t get_end_position() const { return first_position_ + entries_.size(); }
  // Returns kUnavailable unless the log has every entry in [first_position, end_position).
  Status check_interval(std::uint64_t first_position, std::uint64_t end_position) const;
  // Returns null if the entry belongs to another group. Requires: the log has the entry.
  const ObjectKey* find_key(GroupId group, std::uint64_t position) const;

 private:
  struct Entry {
    GroupId group;
    ObjectKey key;
    TimePoint time;

    std::size_t get_byte_count() const { return sizeof(Entry) + key.name.size(); }
  };

  std::deque<Entry> entries_;
  std::uint64_t first_position_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace dodeca
