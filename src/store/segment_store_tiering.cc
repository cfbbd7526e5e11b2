// The parts of SegmentStore that only a store with a fast directory runs.

#include "common/rare_path.h"
#include "store/log/cold_segment.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

constexpr std::uint64_t kMaxQueuedPromotionBytes = 4 << 20;
// Clients can keep the fast directory nearly full indefinitely, and repairs must still finish.
constexpr Duration kMaxDemotionWaitDuration = 1s;

}  // namespace

Task<Status> SegmentStore::prepare_slow_tier() {
  const StoreLayout& layout = context_.files.get_layout();
  if (layout.is_data_directory_replaced) {
    // The node then refills the shards within the budget for rebuilds.
    for (const ShardId shard : list_shards())
      tables_.groups.modify_value(shard.group).shard->marks.filled_ownership_epoch = 0;
  }
  co_return co_await remove_unfinished_segments(*layout.data_directory);
}

void SegmentStore::count_full_blocks(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    if (extent.rows.block_size == kMaxBlockSize)
      context_.slow_tier->full_block_bytes[extent.segment] += extent.rows.get_stored_size();
  }
}

Task<Result<std::vector<Block>>> SegmentStore::read_and_promote(ShardId shard, BlobId blob,
                                                                ExtentList extents,
                                                                TimePoint deadline) {
  if (extents.empty()) co_return std::vector<Block>();
  SlowTier& tier = *context_.slow_tier;
  const auto is_on_slow_tier = [&](const Extent& extent) {
    return context_.files.get_layout().is_on_slow_tier(extent.segment);
  };
  const bool is_slow = std::ranges::any_of(extents, is_on_slow_tier);
  const bool is_repeated = tier.recent_reads.contains_blob(blob);
  tier.recent_reads.insert_blob(blob);
  Result<std::vector<Block>> blocks =
      co_await context_.read_extents(shard, blob, std::move(extents), ReadMode::kCached, deadline);
  if (!is_slow || !is_repeated || !blocks || blocks->empty() || is_closed_ ||
      context_.is_log_nearly_full() ||
      log_->get_queued_bytes(WriteUrgency::kBackground) > kMaxQueuedPromotionBytes ||
      !tables_.check_shard(shard)) {
    co_return blocks;
  }
  std::optional<BlocksMutation> mutation;
  const auto find_mutation = [&] {
    const BlobEntry& entry = tables_.get_entry(shard.group, blob).blob;
    if (SlowTier::is_large_blob(entry.extents) ||
        std::ranges::none_of(entry.extents, is_on_slow_tier))
      return;
    mutation = entry.make_mutation(blob);
  };
  if (!tables_.reader.try_step(std::ref(find_mutation)) || !mutation) co_return blocks;
  count_rare_path("a small blob returns to the fast directory");
  LogRecord record{shard, tables_.groups.get_value(shard.group).generation, true, *mutation};
  EncodedRecord encoded = encode_record(record, *blocks, get_format_version());
  std::ignore = log_->append_record(std::move(record), std::move(encoded), make_background_write());
  co_return blocks;
}

Task<> SegmentStore::wait_for_demotion() {
  const TimePoint deadline = context_.runtime.get_time() + kMaxDemotionWaitDuration;
  while (context_.is_log_nearly_full() && context_.is_reclaiming && !is_closed_ &&
         !context_.failure.has_failed()) {
    if (!co_await context_.reclamation_advanced.wait_until(context_.runtime, deadline)) break;
  }
}

}  // namespace dodeca::store
