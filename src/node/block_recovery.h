#pragma once

#include "client/cluster_connection.h"
#include "node/group_view.h"

namespace dodeca {

// Consecutive rows of the piece of one slot.
struct BlockRange {
  ShardId shard;
  BlobReference blob;
  RowIndex first_row = 0;
  RowIndex row_count = 0;           // In [1, kMaxBlocksPerMessage].
  std::uint32_t rebuild_bytes = 0;  // See GetBlocksRequest.
  bool is_staged = false;           // The write that links the blob has no known version.
};

// Both return blocks that match the writer's checksums, by ascending row.

// Copies the blocks from the owner of the slot, and omits those that it lacks.
Task<Result<std::vector<Block>>> copy_blocks_from_owner(ClusterConnection& connection,
                                                        BlockRange range);

// For the owner of the slot: copies the blocks from the previous holder, or else decodes them from
// 8 other slots. Omits a block only on proof that it cannot be decoded: the fenced holders of 5
// slots lack it. For a staged write, 3 such slots suffice if the rest of the 5 are down. Fails if
// too few holders answer for either outcome.
Task<Result<std::vector<Block>>> recover_blocks(ClusterConnection& connection, BlockRange range);

}  // namespace dodeca
