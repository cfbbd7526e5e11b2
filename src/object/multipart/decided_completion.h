#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// Implements ObjectClient::finish_completion.
Task<Status> finish_decided_completion(ReadContext& context, ObjectKey upload_key);
// See ObjectClient::is_upload_closed. It needs a write quorum only if a later ballot is
// unfinished too.
Task<Result<bool>> detect_closed_upload(ReadContext& context, ObjectKey upload_key);

}  // namespace dodeca
