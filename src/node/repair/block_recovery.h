#pragma once

#include "cluster/cluster_connection.h"
#include "cluster/group_route.h"
#include "node/repair/repair_window.h"
#include "protocol/decode_protocol.h"

namespace dodeca {

// After this delay, a source that has refused a read with kOverloaded is asked again.
inline constexpr Duration kOverloadRetryDelay = 200ms;

// The most bytes of a batch that a client waits for.
inline constexpr std::uint64_t kShortBatchBytes = 4 * kMaxBlockSize;

// Returns whether the cost of `batch` lies in its bytes, and not in the number of its pieces.
inline bool is_long_batch(const BlockBatch& batch) {
  return batch.work_class != WorkClass::kUrgent &&
         batch.count_bytes() > std::max(kShortBatchBytes, batch.ranges.size() * kMaxBlockSize);
}

// A call to a silent node is checked at this interval, and each check pings the node.
inline constexpr Duration kSilenceCheckInterval = 200ms;
// A node that has answered no ping for this long is frozen or unreachable.
inline constexpr Duration kMaxSilence = 500ms;

// Longer than a client's hedge delay: nobody waits for most repairs, and a hedge adds load. It
// grows with the latency of the other calls.
inline constexpr Duration kShortBatchHedgeDelay = 200ms;
// A long batch normally waits long for each disk. So it hedges only if a peer is silent, or takes
// at least this long, as it does with a stalled disk.
inline constexpr Duration kLongBatchHedgeDelay = 2s;

// Returns the slots other than batch.shard.slot, in the order in which they serve as sources. It
// is the same for all batches that start with the same blob, so that each source reads on.
std::vector<SlotIndex> list_source_slots(const BlockBatch& batch);

// For each range of a batch, blocks that match the writer's checksums, by ascending row.
using BatchBlocks = std::vector<Result<std::vector<Block>>>;

using RangeIndexes = std::vector<std::size_t>;

// Succeeds if `response` has only intact blocks of `slot` in the ranges of `batch` with `indexes`.
Status validate_response(const BlockBatch& batch, const RangeIndexes& indexes, SlotIndex slot,
                         const Result<GetPiecesResponse>& response);

// Returns the blocks of batch.shard in `response`, or for each range the reason to reject it.
BatchBlocks take_verified_blocks(const BlockBatch& batch, Result<GetPiecesResponse> response);

// Copies the blocks from the owner of the slot, and omits those that it lacks.
Task<BatchBlocks> copy_blocks_from_owner(ClusterConnection& connection, const BlockBatch& batch,
                                         const RepairWindow::Reservation& reservation);

// For the owner of the slot: copies the blocks from a former owner, or else decodes them from
// 8 other slots. Omits a block only on proof that it cannot be decoded: the fenced holders of 5
// slots lack it or are declared lost. For a staged write, 3 such slots suffice if the rest of the 5
// are down. A range fails if too few holders answer for either outcome: with kNotFound if only a
// holder that is out could make it decodable. After `deadline`, it asks no busy holder again.
// `reservation` covers the replies of 8 holders, and further ones are charged to its window.
Task<BatchBlocks> recover_blocks(ClusterConnection& connection, const BlockBatch& batch,
                                 const RepairWindow::Reservation& reservation,
                                 TimePoint deadline = kNoDeadline);

}  // namespace dodeca
