// The parts of SegmentStore that only a store with a fast directory runs.

#include "common/rare_path.h"
#include "store/log/cold_segment.h"
#include "store/segment_store.h"

namespace dodeca::store {
namespace {

constexpr std::uint64_t kMaxQueuedPromotionBytes = 4 << 20;
// The next part of an object may be elsewhere, so a wrong guess costs at most two seeks' time.
constexpr RowIndex kMaxForeignRowCount = 48;
// A shorter read costs little more than its seek, and does not queue behind the long ones.
constexpr std::uint64_t kMaxRangeSize = 1 << 20;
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

Task<Result<std::vector<Block>>> SegmentStore::read_tiered_blocks(ShardId shard, BlobRows rows,
                                                                  ReadBlocksOptions options) {
  const std::uint64_t end_row = std::uint64_t{rows.first_row} + rows.row_count;
  const std::uint64_t read_ahead_end_row =
      end_row + std::min(options.read_ahead_row_count, kMaxReadAheadRowCount);
  const Result<ExtentList> all_extents = co_await tables_.run_step([&] {
    return begin_read(shard, rows.blob, rows.first_row, read_ahead_end_row - rows.first_row);
  });
  DODECA_CO_RETURN_IF_ERROR(all_extents);
  SlowTier& tier = *context_.slow_tier;
  const bool is_large = SlowTier::is_large_blob(*all_extents);
  if (!is_large) tier.recent_reads.insert_blob(rows.blob);
  ExtentList extents = clip_extents(*all_extents, rows.first_row, end_row);
  bool is_slow = false;
  bool needs_seek = false;
  for (const Extent& extent : extents) {
    if (!context_.is_on_slow_tier(extent)) continue;
    is_slow = true;
    needs_seek |= !context_.files.is_extent_cached(extent);
  }
  if (needs_seek && !options.may_seek)
    co_return make_error(ErrorCode::kUnavailable, "the read needs a seek, and may_seek=false");
  if (!is_large || !needs_seek) {
    std::optional<DiskQueue::ClientRead> client_read;
    if (needs_seek) client_read.emplace(tier.queue);
    auto blocks = co_await context_.read_extents(shard, rows.blob, std::move(extents));
    if (is_slow && !is_large && blocks) promote_blocks(shard, rows.blob, *blocks);
    co_return blocks;
  }
  const PinnedExtents pin = context_.retained_blobs.pin_extents(std::move(extents));
  std::vector<Block> blocks;
  for (const Extent& extent : pin.get_extents()) {
    const std::uint64_t size =
        compute_read_ahead_size(extent, *all_extents, read_ahead_end_row,
                                std::min(options.read_ahead_row_count, kMaxForeignRowCount));
    auto read = context_.is_on_slow_tier(extent)
                    ? context_.read_slow_extent(
                          shard, rows.blob, extent, size,
                          size < kMaxRangeSize ? DiskClass::kRange : DiskClass::kStream)
                    : context_.read_extents(shard, rows.blob, {extent});
    Result<std::vector<Block>> extent_blocks = co_await read;
    DODECA_CO_RETURN_IF_ERROR(extent_blocks);
    std::ranges::move(*extent_blocks, std::back_inserter(blocks));
  }
  co_return blocks;
}

void SegmentStore::promote_blocks(ShardId shard, BlobId blob, const std::vector<Block>& blocks) {
  if (blocks.empty() || is_closed_ || context_.is_log_nearly_full() ||
      log_->get_queued_bytes(WritePriority::kBackground) > kMaxQueuedPromotionBytes ||
      !tables_.check_shard(shard)) {
    return;
  }
  const auto is_on_slow_tier = std::bind_front(&StoreContext::is_on_slow_tier, &context_);
  std::optional<BlocksMutation> mutation;
  const auto find_mutation = [&] {
    const BlobEntry& entry = tables_.get_entry(shard.group, blob).blob;
    if (SlowTier::is_large_blob(entry.extents) ||
        std::ranges::none_of(entry.extents, is_on_slow_tier))
      return;
    mutation = {blob, entry.begin_epoch, !entry.links.empty()};
  };
  if (!tables_.reader.try_step(std::ref(find_mutation)) || !mutation) return;
  count_rare_path("a small blob returns to the fast directory");
  LogRecord record{shard, tables_.groups.get_value(shard.group).generation, true, *mutation};
  EncodedRecord encoded = encode_record(record, blocks, get_format_version());
  std::ignore =
      log_->append_record(std::move(record), std::move(encoded), WritePriority::kBackground);
}

Task<> SegmentStore::wait_for_demotion() {
  const TimePoint deadline = context_.runtime.get_time() + kMaxDemotionWaitDuration;
  while (context_.is_log_nearly_full() && context_.is_reclaiming && !is_closed_ &&
         !context_.failure.has_failed()) {
    if (!co_await context_.reclamation_advanced.wait_until(context_.runtime, deadline)) break;
  }
}

}  // namespace dodeca::store
