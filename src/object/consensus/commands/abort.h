#pragma once

#include "object/expiry/expiry_check.h"
#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// Implements ObjectClient::decide_abort.
Task<Status> run_abort(ReadContext& context, ObjectKey upload_key, Requester* requester);

// The same for a lifecycle rule. It first stages a deletion of the upload, which only announces the
// abort, and has the id of its proposer.
Task<Status> run_expiry_abort(ReadContext& context, ObjectKey upload_key, ExpiryCheck check);

}  // namespace dodeca
