#pragma once

// The rounds with which a ballot finishes the last write of the acceptance for its writer.

#include "object/consensus/proposer.h"

namespace dodeca {

// Performs `action`, which may change the value. Returns false if the ballot must start again.
Task<Result<bool>> recover_last_write(Proposer& proposer, RecoveryAction action);

// Commits the last write, and then `upload_tombstone`. Returns false if the write needs a renewal.
// Requires: the value is chosen.
Task<Result<bool>> commit_last_write(Proposer& proposer,
                                     std::optional<WriteRecord> upload_tombstone);

}  // namespace dodeca
