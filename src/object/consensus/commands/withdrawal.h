#pragma once

// Frees the blobs of a staged write that does not take effect. Without that, only a checkpoint
// does.

#include "object/consensus/proposer.h"

namespace dodeca {

// Commits `stage` as a tombstone with the lowest tag, which an owner removes if it has a saved
// version of the key. Requires: `stage` never becomes the latest version.
Task<Status> commit_withdrawal(Proposer& proposer, WriteRecord stage);

// For a write that was rejected. It does nothing if the key has no record.
Task<Status> withdraw_rejected_write(ReadContext& context, WriteRecord stage);

// For a write whose writer may be dead or paused: a ballot finishes it or makes it void, and it is
// withdrawn unless it is then the latest version. Requires: the map has feature version 4 and at
// least the begin_epoch of `stage`.
Task<Status> finish_or_withdraw_write(ReadContext& context, WriteRecord stage);

// The same without the withdrawal, for a write without blobs whose ballots are those of `key`.
Task<Status> finish_or_void_write(ReadContext& context, ObjectKey key, VoidWrite write);

}  // namespace dodeca
