#pragma once

// The work of a node that is particular to multipart uploads.

#include "node/repair/piece_repairer.h"
#include "protocol/multipart_protocol.h"

namespace dodeca {

// Returns the highest version of each requested part.
Result<std::vector<PartVersion>> list_local_parts(Store& store, const ListPartsRequest& request);

// Repairs the linked blobs of a stored write, several at a time, for a few seconds: an owner may
// lack terabytes of them. Returns nothing if the write is then complete.
Task<std::optional<RepairOutcome>> repair_linked_blobs(Runtime& runtime, Store& store,
                                                       PieceRepairer& repairer, ShardId shard,
                                                       WriteRecord record);

}  // namespace dodeca
