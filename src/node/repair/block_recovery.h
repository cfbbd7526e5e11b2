#pragma once

#include "cluster/cluster_connection.h"
#include "cluster/group_route.h"
#include "common/work_class.h"

namespace dodeca {

// After this delay, a source that has refused a read with kOverloaded is asked again.
inline constexpr Duration kOverloadRetryDelay = 200ms;

// Consecutive rows of a piece.
struct BlockRange {
  std::uint64_t get_byte_count() const {
    return std::min<std::uint64_t>(row_count * kMaxBlockSize,
                                   get_piece_size(blob.size) - first_row * kMaxBlockSize);
  }

  BlobReference blob;
  RowIndex first_row = 0;
  RowIndex row_count = 0;  // In [1, kMaxBlocksPerMessage].
  bool is_staged = false;  // The write that links the blob has no known version.
};

// The ranges of one shard that share their requests: at most kMaxRowsPerFetch rows.
struct BlockBatch {
  ShardId shard;
  std::vector<BlockRange> ranges;
  WorkClass work_class = WorkClass::kUrgent;
  bool is_rebuild = false;  // The sources charge the reads to the rebuild budget.
  // recover_blocks decodes no row of a staged write that 3 slots lack, as after a refused PUT.
  bool requires_write_quorum = false;
  bool skips_renewal = false;  // See BlobRows.
};

// For each range of a batch, blocks that match the writer's checksums, by ascending row.
using BatchBlocks = std::vector<Result<std::vector<Block>>>;

// Copies the blocks from the owner of the slot, and omits those that it lacks.
Task<BatchBlocks> copy_blocks_from_owner(ClusterConnection& connection, const BlockBatch& batch);

// For the owner of the slot: copies the blocks from a former owner, or else decodes them from
// 8 other slots. Omits a block only on proof that it cannot be decoded: the fenced holders of 5
// slots lack it or are declared lost. For a staged write, 3 such slots suffice if the rest of the 5
// are down. A range fails if too few holders answer for either outcome: with kNotFound if only a
// holder that is out could make it decodable.
Task<BatchBlocks> recover_blocks(ClusterConnection& connection, const BlockBatch& batch);

}  // namespace dodeca
