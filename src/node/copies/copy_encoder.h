#pragma once

#include "node/copies/copy_table.h"
#include "protocol/decode_protocol.h"
#include "runtime/runtime.h"

namespace dodeca {

// Serves `request` from the copies in `table`. It uses only a copy that matches the checksum of its
// sender, and whose record links the requested blob.
Task<Result<GetPiecesResponse>> encode_copies(Runtime& runtime, const CopyTable& table,
                                              EncodeCopiesRequest request);

}  // namespace dodeca
