#pragma once

#include "object/consensus/proposer.h"

namespace dodeca {

// Returns kSuperseded if the request of `proposer`, which closes the upload, was delayed, and a
// part is dated kMaxPromptWriteAge after its arrival. Requires: the ballot is promised, so the
// writer of a part that this misses answers only by its outcome.
Task<Status> check_no_later_part(Proposer& proposer, UploadId upload_id);

}  // namespace dodeca
