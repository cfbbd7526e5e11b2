#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// Implements ObjectClient::decide_abort.
Task<Status> run_abort(ReadContext& context, ObjectKey upload_key, Requester* requester);

}  // namespace dodeca
