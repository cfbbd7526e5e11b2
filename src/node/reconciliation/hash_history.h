#pragma once

#include <deque>

#include "common/time.h"
#include "store/store.h"

namespace dodeca {

// The recent changes of a shard's root hash, with which two owners can tell writes in flight from
// missed ones without reading their indexes. Forgetting a change only costs such a read.
class HashHistory {
 public:
  void add_change(const HashChange& change, TimePoint now);
  // Each round of anti-entropy calls this, and a change makes a round due.
  void expire_changes(TimePoint now);
  void clear_changes() { entries_.clear(); }

  // Returns `root_hash` without the effects of the writes begun at or after `cutoff_us`, including
  // their removal of older versions.
  std::uint64_t get_settled_hash(std::uint64_t root_hash, std::uint64_t cutoff_us) const;
  // Returns whether the shard had `root_hash` before one of the changes.
  bool contains_hash(std::uint64_t root_hash) const;

 private:
  struct Entry {
    std::uint64_t timestamp_us = 0;
    std::uint64_t old_hash = 0;
    std::uint64_t new_hash = 0;
    TimePoint time;
  };

  std::deque<Entry> entries_;
};

}  // namespace dodeca
