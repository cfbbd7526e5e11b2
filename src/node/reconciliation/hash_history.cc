#include "node/reconciliation/hash_history.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr Duration kRetention = 4s;
constexpr std::size_t kMaxEntryCount = 4096;

}  // namespace

void HashHistory::add_change(const HashChange& change, TimePoint now) {
  if (entries_.size() == kMaxEntryCount) entries_.pop_front();
  entries_.push_back({change.timestamp_us, change.old_hash, change.new_hash, now});
}

void HashHistory::expire_changes(TimePoint now) {
  while (!entries_.empty() && now - entries_.front().time > kRetention) entries_.pop_front();
}

std::uint64_t HashHistory::get_settled_hash(std::uint64_t root_hash,
                                            std::uint64_t cutoff_us) const {
  for (const Entry& change : entries_) {
    if (change.timestamp_us >= cutoff_us) root_hash -= change.new_hash - change.old_hash;
  }
  return root_hash;
}

bool HashHistory::contains_hash(std::uint64_t root_hash) const {
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return entry.old_hash == root_hash; });
}

}  // namespace dodeca
