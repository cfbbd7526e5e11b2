#pragma once

#include "protocol/node_protocol.h"
#include "store/store.h"

namespace dodeca {

// Reads every block of `record` from the disk, and returns whether all are intact. The store
// discards a corrupt block, which queues its repair.
Task<Result<bool>> verify_pieces(Store& store, ShardId shard, const WriteRecord& record);

// Verifies the version records of `shard` from `first_id`, up to a bounded number of records and
// bytes. A record whose pieces are missing gets `arrival_timeout` for them to arrive, since its
// write may be in progress. Heads and tails are listed also without `lists_objects`.
Task<Result<AuditResponse>> verify_shard_page(Runtime& runtime, Store& store, ShardId shard,
                                              WriteId first_id, Duration arrival_timeout,
                                              bool lists_objects = false);

}  // namespace dodeca
