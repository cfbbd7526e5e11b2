#include "simulation/cluster/checkers/date_checker.h"

#include <algorithm>

#include "record/version_date.h"

namespace dodeca {
namespace {

// What a client can tell apart by a date: the content, and the change of its metadata.
using Modification = std::pair<std::uint64_t, Revision>;

Modification get_modification(const DatedRead& read) {
  const std::vector<Revision>& revisions = read.version.tag.revisions;
  return {read.value, revisions.empty() ? Revision() : revisions.front()};
}

std::chrono::sys_seconds get_date(const DatedRead& read) {
  return std::chrono::floor<std::chrono::seconds>(read.version.attributes.modification_time);
}

// Nothing remembers the dates of a key whose tombstone is collected.
bool may_be_forgotten(std::span<const KeyAccess> history, const DatedRead& earlier,
                      const DatedRead& later) {
  return earlier.version.tag.epoch < later.horizon &&
         std::ranges::any_of(
             history,
             [&](const KeyAccess& access) {
               return access.is_write && access.value == kAbsentValue &&
                      access.end_time > earlier.start_time && access.start_time < later.end_time;
             });
}

// Returns whether the write of `later` began after `earlier`, and was the only one between them.
bool is_direct_successor(std::span<const KeyAccess> history, const DatedRead& earlier,
                         const DatedRead& later) {
  return std::ranges::all_of(history, [&](const KeyAccess& access) {
    if (!access.is_write) return true;
    if (access.value == later.value) return access.start_time > earlier.end_time;
    return access.end_time < earlier.start_time || access.start_time > later.end_time;
  });
}

// Requires: `earlier` has returned another modification before `later` began.
void check_successor(std::span<const KeyAccess> history, const DatedRead& earlier,
                     const DatedRead& later, RunReport& report) {
  const ObjectAttributes& attributes = later.version.attributes;
  const std::chrono::sys_seconds date = get_date(earlier);
  if (date > get_date(later) && is_direct_successor(history, earlier, later)) {
    report.add_violation("P2: value={} is dated before its predecessor value={}", later.value,
                         earlier.value);
  }
  if (later.policy != CachePolicy::kBypass) return;
  if (date >= get_date(later)) {
    if (may_be_forgotten(history, earlier, later)) return;
    report.count_event("check: condition that needs the superseded date");
  }
  if (!is_modified_since(attributes, date) ||
      (date != get_date(later) && is_unmodified_since(attributes, date))) {
    report.add_violation("P2: value={} is not modified since the date of the earlier value={}",
                         later.value, earlier.value);
  }
}

}  // namespace

void DateChecker::check_dates(std::span<const KeyAccess> history, RunReport& report) const {
  std::map<Modification, const DatedRead*> first_reads;
  for (const DatedRead& read : reads_) {
    const ObjectAttributes& attributes = read.version.attributes;
    const DatedRead& first = *first_reads.emplace(get_modification(read), &read).first->second;
    if (get_date(first) != get_date(read) || !is_unmodified_since(attributes, get_date(first)))
      report.add_violation("P2: value={} has not kept the date of its first read", read.value);
    if (const auto time = min_dates_.find(read.value);
        time != min_dates_.end() && get_date(read) + 1s <= time->second) {
      report.add_violation("P2: value={} is dated before its write", read.value);
    }
    for (const auto& [modification, earlier] : first_reads) {
      if (earlier != &first && earlier->end_time < read.start_time)
        check_successor(history, *earlier, read, report);
    }
  }
}

}  // namespace dodeca
