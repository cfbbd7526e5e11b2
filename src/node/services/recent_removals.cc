#include "node/services/recent_removals.h"

namespace dodeca {

void RecentRemovals::add_removal(GroupId group, const ObjectKey& version_key, TimePoint now) {
  expire_removals(now);
  const ObjectKey key{version_key.bucket, version_key.name};
  const auto object = removals_.insert_or_assign(key, Removal{group, ++last_number_}).first;
  events_.push_back({object, last_number_, now});
}

void RecentRemovals::expire_removals(TimePoint now) {
  constexpr Duration kRetention = 20s;
  for (; !events_.empty() && events_.front().time + kRetention <= now; events_.pop_front()) {
    const Event& event = events_.front();
    if (event.object->second.number == event.number) removals_.erase(event.object);
  }
}

}  // namespace dodeca
