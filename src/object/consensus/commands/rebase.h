#pragma once

// A rebase repeats the latest record of a key above the tags of stalled writes, which are then
// void. docs/protocol/rebase.md has the rules.

#include "object/consensus/proposer.h"

namespace dodeca {

// Afterwards the latest record of `key` is not below `bound`, or no write up to `bound` can commit.
// The writes with tickets above `bound` and from `begin_epoch` on are not affected. Requires: the
// map has feature version 5 and `begin_epoch`.
Task<Status> rebase_key(ReadContext& context, ObjectKey key, Tag bound, Epoch begin_epoch);

// Replaces the last write, a pending rebase, by one with the proposer's begin epoch. Returns
// kAlreadyExists if the ballot must start again, and otherwise the errors of stage_record.
Task<Status> renew_rebase(Proposer& proposer);

}  // namespace dodeca
