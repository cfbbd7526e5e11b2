#pragma once

#include "node/repair/repair_context.h"

namespace dodeca {

// See PieceRepairer::repair_shard.
Task<Status> repair_incomplete_writes(RepairContext& context, ShardState& shard,
                                      MinProofTimes min_proof_times, TimePoint deadline);

}  // namespace dodeca
