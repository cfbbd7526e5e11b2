#pragma once

#include "object/consensus/proposer.h"

namespace dodeca {

// Returns whether the conditional successors of a head with `head_tag` would be superseded by the
// removal of the null version that has `removal_tag`.
bool precedes_null_removal(const Tag& head_tag, const Tag& removal_tag);

// Two Paxos instances order the removal of a null version and the conditional writes of its name.
// Each of these writes calls this within its promised ballot, before it checks its precondition,
// and so settles the other instance: of two overlapping ballots, one is preempted or sees the
// other. Returns false if the head lacks a removal. The caller must then end its ballot, and
// refresh the head. It does nothing for any other write.
Task<Result<bool>> order_with_null_removal(Proposer& proposer);

}  // namespace dodeca
