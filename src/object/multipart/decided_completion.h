#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

// Implements ObjectClient::finish_completion.
Task<Status> finish_decided_completion(ReadContext& context, ObjectKey upload_key);

}  // namespace dodeca
