#include "node/reconciliation/recent_commits.h"

namespace dodeca {

void RecentCommits::add_write(WriteId id, TimePoint now) {
  expire_writes(now);
  current_.emplace(id.timestamp_us, id.random);
}

bool RecentCommits::contains_write(WriteId id, TimePoint now) {
  expire_writes(now);
  const Generation::key_type key{id.timestamp_us, id.random};
  return current_.contains(key) || previous_.contains(key);
}

void RecentCommits::expire_writes(TimePoint now) {
  const Duration age = now - generation_time_;
  if (age < kGenerationDuration && current_.size() < kMaxGenerationSize) return;
  if (age >= 2 * kGenerationDuration) current_.clear();
  previous_.swap(current_);
  current_.clear();
  generation_time_ = now;
}

}  // namespace dodeca
