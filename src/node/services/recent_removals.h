#pragma once

#include <deque>

#include "common/write_record.h"

namespace dodeca {

// The objects of which this node may have removed a version during a request that is still running.
// It forgets an object only after twice the timeout of a read or a listing.
class RecentRemovals {
 public:
  struct Removal {
    GroupId group{};
    std::uint64_t number = 0;  // Positive, and different for each removal.
  };
  using Table = std::map<ObjectKey, Removal>;

  void add_removal(GroupId group, const ObjectKey& version_key, TimePoint now);
  void expire_removals(TimePoint now);
  // The last removal of each object.
  const Table& get_removals() const { return removals_; }

 private:
  struct Event {
    Table::iterator object;
    std::uint64_t number = 0;
    TimePoint time;
  };

  Table removals_;
  std::deque<Event> events_;
  std::uint64_t last_number_ = 0;
};

}  // namespace dodeca
