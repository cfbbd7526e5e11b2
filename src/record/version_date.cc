#include "record/version_date.h"

#include <algorithm>
#include <charconv>

#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMaxTimeMs = (Duration::max() - 1s) / 1ms;
// In format 3, a modification_time with this fraction means a superseded_date in its second. A
// later one is also in the metadata, which release 0.3 keeps and does not show.
constexpr Duration kPackedFraction = 1s - 1ns;
constexpr const char* kPackedField = "superseded-date";

WallTime get_second(WallTime time) { return std::chrono::floor<std::chrono::seconds>(time); }

WallTime convert_to_date(std::uint64_t time_ms) {
  return WallTime(std::chrono::seconds(std::min(time_ms, kMaxTimeMs) / 1000));
}

WallTime get_superseded_date(const ObjectAttributes& attributes) {
  const WallTime date = get_second(attributes.modification_time);
  if (attributes.modification_time - date != kPackedFraction) return attributes.superseded_date;
  std::uint64_t time_ms = 0;
  if (const auto field = attributes.metadata.find(kPackedField); field != attributes.metadata.end())
    std::from_chars(field->second.data(), field->second.data() + field->second.size(), time_ms);
  return std::max({attributes.superseded_date, date, convert_to_date(time_ms)});
}

WallTime get_latest_date(const ObjectAttributes& attributes) {
  return std::max(get_second(attributes.modification_time), get_superseded_date(attributes));
}

// Returns whether a lower version of `date` changes the outcome of a condition.
bool is_uncovered_date(const ObjectAttributes& attributes, WallTime date) {
  return date >= get_second(attributes.modification_time) && date > get_superseded_date(attributes);
}

Revision get_metadata_revision(const Tag& tag) {
  return tag.revisions.empty() ? Revision() : tag.revisions.front();
}

// A copy and a tag revision keep the date of their base, and are no modification of it.
bool is_same_modification(const Version& first, const Version& second) {
  return has_same_content(first.tag, second.tag) &&
         get_metadata_revision(first.tag) == get_metadata_revision(second.tag) &&
         get_second(first.attributes.modification_time) ==
             get_second(second.attributes.modification_time);
}

std::uint64_t advance_counter(const Tag& previous, std::uint64_t previous_counter, WallTime now) {
  const std::uint64_t now_ms = std::max<std::int64_t>(now.time_since_epoch() / 1ms, 0);
  return std::max({previous_counter + 1, get_time_bound_ms(previous), now_ms});
}

// A date one second after the predecessor's would move a frequently written key into the future.
void assign_date(WallTime min_date, WallTime superseded_date, ObjectAttributes& attributes) {
  attributes.modification_time = std::max(attributes.modification_time, min_date);
  attributes.superseded_date = {};
  if (is_uncovered_date(attributes, superseded_date)) attributes.superseded_date = superseded_date;
}

}  // namespace

// The counters of format 1 hold no time, so the start of the write stands in. In format 3, the id
// of a copy without a counter can hold a later date than that of its source.
std::uint64_t get_time_bound_ms(const Tag& tag) {
  Revision revision = get_metadata_revision(tag);
  if (revision == Revision() && !tag.revisions.empty() && tag.revisions.back().counter == 0)
    revision = tag.revisions.back();
  return std::min(kMaxTimeMs, std::max({tag.counter, tag.write_id.timestamp_us / 1000,
                                        revision.counter, revision.write_id.timestamp_us / 1000}));
}

std::uint64_t compute_successor_counter(const Tag& previous, WallTime now) {
  return advance_counter(previous, previous.counter, now);
}

void assign_date_after_tag(const Tag& previous, Version& version) {
  assign_date(convert_to_date(version.tag.counter), convert_to_date(get_time_bound_ms(previous)),
              version.attributes);
}

std::uint64_t assign_date_after_base(const Version& base, Version& version) {
  assign_date(get_second(base.attributes.modification_time), get_latest_date(base.attributes),
              version.attributes);
  return advance_counter(base.tag, get_metadata_revision(base.tag).counter,
                         version.attributes.modification_time);
}

WallTime limit_overwritten_date(WallTime time, const ObjectAttributes& successor) {
  return is_uncovered_date(successor, get_second(time))
             ? get_second(successor.modification_time) - 1s
             : time;
}

WallTime compute_superseded_date(const Version& version, const Version& other) {
  const WallTime date = is_same_modification(version, other) ? get_superseded_date(other.attributes)
                                                             : get_latest_date(other.attributes);
  if (is_uncovered_date(version.attributes, date)) return date;
  if (version.tag != other.tag) return version.attributes.superseded_date;
  // The field is part of the summary hash, so it must become equal even where it is also packed.
  return std::max(version.attributes.superseded_date, other.attributes.superseded_date);
}

void pack_superseded_date(ObjectAttributes& attributes) {
  if (attributes.superseded_date == WallTime()) return;
  const WallTime date = get_superseded_date(attributes);
  attributes.superseded_date = {};
  attributes.modification_time = get_second(attributes.modification_time) + kPackedFraction;
  if (date > attributes.modification_time)
    attributes.metadata[kPackedField] = std::to_string(date.time_since_epoch() / 1ms);
}

bool is_modified_since(const ObjectAttributes& attributes, std::chrono::sys_seconds date) {
  using std::chrono::floor, std::chrono::seconds;
  const WallTime superseded_date = get_superseded_date(attributes);
  return date < floor<seconds>(attributes.modification_time) ||
         (superseded_date != WallTime() && date <= floor<seconds>(superseded_date));
}

bool is_unmodified_since(const ObjectAttributes& attributes, std::chrono::sys_seconds date) {
  return date == std::chrono::floor<std::chrono::seconds>(attributes.modification_time) ||
         !is_modified_since(attributes, date);
}

}  // namespace dodeca
