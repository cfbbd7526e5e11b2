#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// See ObjectClient::is_upload_closed. kIgnore needs only a read quorum. After the result false, no
// completion of the upload precedes a write of its object that was finished before the call.
Task<Result<bool>> detect_closed_upload(ReadContext& context, ObjectKey upload_key,
                                        PendingCompletionPolicy policy);

}  // namespace dodeca
