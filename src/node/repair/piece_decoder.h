#pragma once

#include "node/repair/block_recovery.h"
#include "node/repair/repair_context.h"

namespace dodeca {

// Serves DecodePiecesRequest, so that the rack of a repaired node receives 1 block instead of 8.
class PieceDecoder {
 public:
  PieceDecoder(RpcServer& server, RepairContext& context);

 private:
  Task<Result<GetPiecesResponse>> handle_request(DecodePiecesRequest request);

  RepairContext& context_;
  TaskScope tasks_;
};

// Has the result of recover_blocks. A rebuild or a long batch is first offered to a decoder in
// another rack. Only the complete, verified ranges of its response count, and this node decodes
// the rest, unless the decoders have timed out or are overloaded.
Task<BatchBlocks> decode_batch(RepairContext& context, const BlockBatch& batch,
                               RepairWindow::Reservation& reservation);

}  // namespace dodeca
