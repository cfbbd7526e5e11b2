#pragma once

// Dates a version after the one that it replaces, whatever the gateways' clocks show. The counters
// of a tag are hybrid logical clocks in milliseconds, so a writer learns the earlier date from the
// tag that its stage returns.

#include "record/write_record.h"

namespace dodeca {

struct VersionTime {
  std::uint64_t counter = 0;  // For the tag.
  WallTime modification_time;
};

// Returns a time in or after the second of the version's date.
std::uint64_t get_time_bound_ms(const Tag& tag);
// Returns the date of `version`, or the bound of its tag if it has none.
WallTime get_version_time(const Version& version);
// Returns the last time in the second of `time_ms` that does not mark the second as shared.
WallTime get_end_of_second(std::uint64_t time_ms);

// Returns the earliest date from `now` on that is modified since `previous_time`.
WallTime advance_time(WallTime previous_time, WallTime now);
// Returns the date that a version needs instead of `time`, unless that is modified since
// `replaced_time`, or the replaced version has no date.
std::optional<WallTime> find_corrected_time(WallTime time, WallTime replaced_time);
// For a write that supersedes `previous`, which is Tag{} if the key has no version.
VersionTime get_successor_time(const Tag& previous, WallTime now);
// For a conditional write or a metadata revision of `base`. The counter is that of the revision.
VersionTime get_revision_time(const Version& base, WallTime now);

// Evaluates If-Modified-Since. It is also true for an equal `date` if an earlier version has that
// date too, because the client may hold that version.
bool is_modified_since(WallTime modification_time, std::chrono::sys_seconds date);

}  // namespace dodeca
