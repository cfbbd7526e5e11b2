#include "node/repair/piece_repairer.h"

#include "common/rare_path.h"
#include "node/repair/block_transfer.h"
#include "node/repair/repair_scan.h"

namespace dodeca {

Task<Status> PieceRepairer::repair_shard(ShardState& shard, MinProofTimes min_proof_times,
                                         TimePoint deadline) {
  return repair_incomplete_writes(context_, shard, min_proof_times, deadline);
}

Task<Result<bool>> PieceRepairer::repair_write_now(ShardId shard, WriteRecord record) {
  count_rare_path("owner repairs for a waiting client");
  BlockTransfer transfer(context_, shard, TransferKind::kAwaitedWrite);
  co_await transfer.add_write(record);
  co_await transfer.finish_items();
  const TransferItem& item = transfer.get_items().front();
  DODECA_CO_RETURN_IF_ERROR(item.status);
  co_return item.is_complete;
}

TimePoint PieceRepairer::get_last_copy_time(NodeId source) const {
  const auto entry = context_.copy_times_by_source.find(source);
  return entry == context_.copy_times_by_source.end() ? TimePoint::min() : entry->second;
}

}  // namespace dodeca
