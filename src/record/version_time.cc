#include "record/version_time.h"

#include <algorithm>

#include "record/tag_revision.h"

namespace dodeca {
namespace {

// A version that shares its second with its predecessor has this fraction.
constexpr Duration kSharedSecondFraction = 1s - 1ns;
constexpr std::uint64_t kMaxTimeMs = (Duration::max() - 1s) / 1ms;

Revision get_metadata_revision(const Tag& tag) {
  return tag.revisions.empty() ? Revision() : tag.revisions.front();
}

std::uint64_t advance_counter(const Tag& previous, std::uint64_t previous_counter, WallTime now) {
  const std::uint64_t now_ms = std::max<std::int64_t>(now.time_since_epoch() / 1ms, 0);
  return std::max({previous_counter + 1, get_time_bound_ms(previous), now_ms});
}

WallTime get_start_of_second(std::uint64_t time_ms) {
  return WallTime(std::chrono::seconds(std::min(time_ms, kMaxTimeMs) / 1000));
}

}  // namespace

// Advancing the date by a second instead would move a frequently written key into the future.
WallTime advance_time(WallTime previous_time, WallTime now) {
  const WallTime second = std::chrono::floor<std::chrono::seconds>(previous_time);
  return now >= second + 1s ? now : second + kSharedSecondFraction;
}

std::optional<WallTime> find_corrected_time(WallTime time, WallTime replaced_time) {
  if (replaced_time == WallTime() ||
      is_modified_since(time, std::chrono::floor<std::chrono::seconds>(replaced_time))) {
    return std::nullopt;
  }
  return advance_time(replaced_time, time);
}

// The counters of feature version 1 hold no time, so the start of the write stands in.
std::uint64_t get_time_bound_ms(const Tag& tag) {
  const Revision revision =
      is_unrevised_copy(tag) ? tag.revisions.back() : get_metadata_revision(tag);
  return std::min(kMaxTimeMs, std::max({tag.counter, tag.write_id.timestamp_us / 1000,
                                        revision.counter, revision.write_id.timestamp_us / 1000}));
}

WallTime get_version_time(const Version& version) {
  const WallTime time = version.attributes.modification_time;
  return time == WallTime() ? get_start_of_second(get_time_bound_ms(version.tag)) : time;
}

WallTime get_end_of_second(std::uint64_t time_ms) {
  return get_start_of_second(time_ms) + kSharedSecondFraction - 1ns;
}

VersionTime get_successor_time(const Tag& previous, WallTime now) {
  const std::uint64_t counter = advance_counter(previous, previous.counter, now);
  if (previous == Tag()) return {counter, now};
  return {counter, advance_time(get_start_of_second(get_time_bound_ms(previous)),
                                std::max(now, get_start_of_second(counter)))};
}

VersionTime get_revision_time(const Version& base, WallTime now) {
  return {advance_counter(base.tag, get_metadata_revision(base.tag).counter, now),
          base.tag == Tag() ? now : advance_time(get_version_time(base), now)};
}

bool is_modified_since(WallTime modification_time, std::chrono::sys_seconds date) {
  const auto second = std::chrono::floor<std::chrono::seconds>(modification_time);
  return second > date || (second == date && modification_time - second == kSharedSecondFraction);
}

}  // namespace dodeca
