#pragma once

#include "object/consensus/proposer.h"
#include "record/null_removal.h"

namespace dodeca {

// The changes of a version and the conditional writes of its name are ordered by different Paxos
// instances. Each of these writes calls this within its promised ballot, before it checks its
// precondition, and so settles the instances that can falsify it: of two overlapping ballots, one
// is preempted or sees the other. Returns false if the head lacks a removal or a revision. The
// caller must then end its ballot, and refresh the head. For `requires_latest_version`, see
// KeyCommand.
Task<Result<bool>> order_with_other_instances(Proposer& proposer, bool requires_latest_version);

}  // namespace dodeca
