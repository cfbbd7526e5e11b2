#pragma once

#include "node/repair/block_recovery.h"
#include "node/repair/repair_context.h"

namespace dodeca {

// Of a DecodePiecesRequest: a decoder starts no work after this time, and asks no busy source
// again.
inline constexpr Duration kDecodeDuration = 10s;

// Returns the first response of a decoder in another rack, or the error of the last one that it
// has asked. Returns nothing if the batch has no decoder. A decoder that fails is replaced by
// another. So is a silent or very slow one if the window of `reservation` has room, but its
// response still counts.
Task<std::optional<Result<GetPiecesResponse>>> call_decoders(
    RepairContext& context, const BlockBatch& batch, RepairWindow::Reservation& reservation);

}  // namespace dodeca
