#include "object/write/version_time.h"

#include <algorithm>

namespace dodeca {
namespace {

// A version that shares its second with its predecessor has this fraction.
constexpr Duration kSharedSecondFraction = 1s - 1ns;
constexpr std::uint64_t kMaxTimeMs = (Duration::max() - 1s) / 1ms;

Revision get_metadata_revision(const Tag& tag) {
  return tag.revisions.empty() ? Revision() : tag.revisions.front();
}

// Advancing the date by a second instead would move a frequently written key into the future.
VersionTime advance_time(const Tag& previous, std::uint64_t previous_counter, WallTime now) {
  const std::uint64_t bound_ms = get_time_bound_ms(previous);
  const std::uint64_t now_ms = std::max<std::int64_t>(now.time_since_epoch() / 1ms, 0);
  const std::uint64_t counter = std::max({previous_counter + 1, bound_ms, now_ms});
  if (previous == Tag()) return {counter, now};
  const WallTime second(std::chrono::seconds(std::min(counter, kMaxTimeMs) / 1000));
  return {counter, counter / 1000 > bound_ms / 1000 ? std::max(now, second)
                                                    : second + kSharedSecondFraction};
}

}  // namespace

// The counters of feature version 1 hold no time, so the start of the write stands in.
std::uint64_t get_time_bound_ms(const Tag& tag) {
  const Revision revision = get_metadata_revision(tag);
  return std::min(kMaxTimeMs, std::max({tag.counter, tag.write_id.timestamp_us / 1000,
                                        revision.counter, revision.write_id.timestamp_us / 1000}));
}

VersionTime get_successor_time(const Tag& previous, WallTime now) {
  return advance_time(previous, previous.counter, now);
}

VersionTime get_revision_time(const Tag& base, WallTime now) {
  return advance_time(base, get_metadata_revision(base).counter, now);
}

bool is_modified_since(WallTime modification_time, std::chrono::sys_seconds date) {
  const auto second = std::chrono::floor<std::chrono::seconds>(modification_time);
  return second > date || (second == date && modification_time - second == kSharedSecondFraction);
}

}  // namespace dodeca
