#pragma once

// The date rule of docs/dates.md. A version's modification_time is fixed with its tag. Its
// superseded_date is the latest date of a lower version, and only rises. Both count in whole
// seconds, and a superseded_date before the modification_time decides nothing, so it is zero.

#include "record/write_record.h"

namespace dodeca {

// The counters of a tag are hybrid logical clocks in milliseconds. Returns a time in or after the
// second of the version's date, so a writer learns that date from the tag that its stage returns.
std::uint64_t get_time_bound_ms(const Tag& tag);
// Returns the counter of an unconditional write that supersedes `previous`.
std::uint64_t compute_successor_counter(const Tag& previous, WallTime now);

// These two date `version`, which has the gateway's time, no earlier than its predecessor. The
// first requires the tag of `version`, and `previous` is Tag{} for an absent key.
void assign_date_after_tag(const Tag& previous, Version& version);
// Returns the counter of the revision that directly follows `base`.
std::uint64_t assign_date_after_base(const Version& base, Version& version);

// For a write that stores no version, so that no owner covers its date. Returns `time`, or an
// earlier time since which `successor` is modified.
WallTime limit_overwritten_date(WallTime time, const ObjectAttributes& successor);

// Returns the superseded_date of `version`, raised by what `other` shows. That is a lower version
// of the key, or another owner's record of `version`.
WallTime compute_superseded_date(const Version& version, const Version& other);

// Moves the superseded_date into fields that format 3 has. The other functions also read it there.
void pack_superseded_date(ObjectAttributes& attributes);

// Evaluates If-Modified-Since. It is also true if an earlier version is dated `date` or later,
// because the client may hold that version.
bool is_modified_since(const ObjectAttributes& attributes, std::chrono::sys_seconds date);
// Evaluates If-Unmodified-Since. It is always true for the version's own date.
bool is_unmodified_since(const ObjectAttributes& attributes, std::chrono::sys_seconds date);

}  // namespace dodeca
