#pragma once

// The dates of the versions that ballots write. No other file of this directory computes a date.

#include "object/consensus/key_paxos.h"
#include "record/version_time.h"

namespace dodeca {

// For a write that directly follows the latest record, and is dated no later than `max_time` unless
// that record is. Sets the date of `version`, and returns the counter of its revision.
std::uint64_t assign_successor_date(const KeyPaxos& paxos, WallTime max_time, Version& version);
// Returns the `max_time` of a completion that follows the concurrent write `base`.
WallTime get_max_time_after_concurrent_write(const Version& base);
// For a revision of the tags, whose attributes are those of the latest record.
void assign_tag_revision_date(const KeyPaxos& paxos, Version& version);
// Sets the date that the stage of a revision proposes.
void assign_staged_revision_date(RevisionKind kind, WallTime now, ObjectAttributes& attributes);
// A successor of `guard` must be dated after the deleted object.
void assign_guard_date(const KeyPaxos& paxos, WriteRecord& guard);
// Returns the id of a copy of `write` that becomes a revision of `tag`.
WriteId derive_copy_id(const WriteRecord& write, const Tag& tag, WriteId random_id);

}  // namespace dodeca
