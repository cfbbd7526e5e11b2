#include "bucket/lifecycle.h"

#include <algorithm>

namespace dodeca {
namespace {

bool matches_filter(const LifecycleFilter& filter, const LifecycleSubject& subject) {
  const auto has_tag = [&](const std::pair<std::string, std::string>& tag) {
    const auto entry = subject.tags->find(tag.first);
    return entry != subject.tags->end() && entry->second == tag.second;
  };
  return (!filter.prefix || subject.name.starts_with(*filter.prefix)) &&
         (!filter.size_greater_than || subject.size > *filter.size_greater_than) &&
         (!filter.size_less_than || subject.size < *filter.size_less_than) &&
         (subject.tags == nullptr || std::ranges::all_of(filter.tags, has_tag));
}

}  // namespace

std::optional<Expiration> LifecycleEvaluator::find_object_expiration(
    const LifecycleSubject& object) const {
  return find_earliest(object, [&](const LifecycleRule& rule) {
    return rule.date ? rule.date : add_days(object.modification_time, rule.days);
  });
}

std::optional<Expiration> LifecycleEvaluator::find_noncurrent_expiration(
    const LifecycleSubject& version, WallTime successor_time, std::size_t newer_count) const {
  return find_earliest(version, [&](const LifecycleRule& rule) {
    return newer_count < rule.kept_noncurrent_count.value_or(0)
               ? std::nullopt
               : add_days(successor_time, rule.noncurrent_days);
  });
}

std::optional<Expiration> LifecycleEvaluator::find_marker_expiration(
    const LifecycleSubject& marker) const {
  return find_earliest(marker, [&](const LifecycleRule& rule) {
    if (rule.removes_expired_markers == true) return std::optional(marker.modification_time);
    return rule.date ? rule.date : add_days(marker.modification_time, rule.days);
  });
}

std::optional<Expiration> LifecycleEvaluator::find_upload_expiration(
    const LifecycleSubject& upload) const {
  return find_earliest(upload, [&](const LifecycleRule& rule) {
    return add_days(upload.modification_time, rule.upload_days);
  });
}

std::optional<Expiration> LifecycleEvaluator::find_earliest(const LifecycleSubject& subject,
                                                            const TimeFinder& find_time) const {
  std::optional<Expiration> earliest;
  for (const LifecycleRule& rule : rules_) {
    if (!rule.is_enabled || !matches_filter(rule.filter, subject)) continue;
    const std::optional<WallTime> time = find_time(rule);
    if (time && (!earliest || *time < earliest->time)) earliest = {*time, rule.id};
  }
  return earliest;
}

// A time that WallTime cannot represent never comes.
std::optional<WallTime> LifecycleEvaluator::add_days(WallTime time,
                                                     std::optional<std::uint32_t> days) const {
  if (!days) return std::nullopt;
  const Duration since_epoch = time.time_since_epoch();
  const std::int64_t day =
      since_epoch / day_length_ + (since_epoch % day_length_ > 0s ? 1 : 0) + *days;
  if (day > Duration::max() / day_length_) return std::nullopt;
  return WallTime(day * day_length_);
}

}  // namespace dodeca
