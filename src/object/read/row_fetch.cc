#include "object/read/row_fetch.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"

namespace dodeca {

BlobExtent find_first_extent(const WriteRecord& record, ByteInterval interval,
                             RowIndex max_row_count) {
  auto blob = record.blobs.begin();
  for (; interval.begin >= blob->size; ++blob) {
    interval = {interval.begin - blob->size, interval.end - blob->size};
  }
  return {*blob, get_layout({}).plan_read(blob->size, interval, max_row_count).interval};
}

bool is_holder_answering(ClusterConnection& connection, const Holder& holder) {
  // A node that only waits for its disk answers the ping that follows 200 ms of silence.
  constexpr Duration kMaxSilence = 300ms;
  return holder.is_up &&
         connection.get_rpc_client().get_unresponsive_duration(holder.address) < kMaxSilence;
}

RowFetch::RowFetch(ReadContext& context, BlobExtent extent, bool requires_full_stripe)
    : context_(context),
      blob_(extent.blob.id),
      blob_size_(extent.blob.size),
      layout_(get_layout(extent.blob.layout)),
      requires_full_stripe_(requires_full_stripe) {
  const ReadPlan plan = extent.plan_read(get_row_count(blob_size_));
  DODECA_CHECK(plan.interval == extent.interval);
  is_run_ = plan.slot.has_value();
  rows_.resize(plan.row_count);
  for (RowIndex index = plan.first_row; Row & row : rows_) {
    static_cast<RowReadPlan&>(row) = layout_.plan_row_read(blob_size_, plan, index);
    row.index = index++;
  }
}

void RowFetch::add_blocks(const GroupRoute& route, HolderIndex holder, std::vector<Block>& blocks) {
  const SlotIndex slot = route.get_holder_slot(holder);
  bool has_corrupt_block = false;
  for (Block& block : blocks) {
    const RowIndex position = block.row - rows_.front().index;
    if (position >= rows_.size()) continue;
    Row& row = rows_[position];
    if (row.present_slots.contains(slot)) continue;
    if (block.data.size() != row.block_size || !verify_block(blob_, slot, block)) {
      has_corrupt_block = true;
      continue;
    }
    if (row.present_slots.size() >= min_piece_count_ || !try_reserve_block(row.block_size))
      continue;
    row.present_slots.insert(slot);
    row.blocks[slot] = std::move(block);
  }
  if (!has_corrupt_block) return;
  count_rare_path("reader reports a corrupt block");
  std::ignore = request_blocks(route, holder, /*accepts_stored_runs=*/false);
}

Future<Result<GetBlocksResponse>> RowFetch::request_blocks(const GroupRoute& route,
                                                           HolderIndex holder,
                                                           bool accepts_stored_runs,
                                                           RowIndex prefetch_row_count) {
  const GetBlocksRequest request{.header = route.make_header(holder),
                                 .blob = blob_,
                                 .first_row = rows_.front().index,
                                 .row_count = static_cast<RowIndex>(rows_.size()),
                                 .accepts_stored_runs = accepts_stored_runs,
                                 .prefetch_row_count = prefetch_row_count};
  return context_.connection.get_rpc_client().call(route.holders[holder].address, request,
                                                   kReadRequestTimeout);
}

std::size_t RowFetch::compute_stripe_size() const {
  std::size_t size = 0;
  for (const Row& row : rows_) size += min_piece_count_ * row.block_size;
  return size;
}

bool RowFetch::try_reserve_block(std::size_t block_size) {
  if (reservation_ != nullptr && held_bytes_ + block_size > reservation_->get_size() &&
      !reservation_->try_grow(compute_stripe_size())) {
    lacks_memory_ = true;
    return false;
  }
  held_bytes_ += block_size;
  return true;
}

Task<Status> RowFetch::reserve_stripes() {
  lacks_memory_ = false;
  if (reservation_ == nullptr || reservation_->try_grow(compute_stripe_size())) co_return {};
  for (Row& row : rows_) {
    row.present_slots = {};
    row.blocks = {};
  }
  held_bytes_ = 0;
  co_return co_await reservation_->wait_for_size(context_.connection.get_runtime(),
                                                 compute_stripe_size(), reservation_deadline_);
}

Task<Status> RowFetch::fetch_missing_blocks(const ObjectKey& key, bool asks_all_holders) {
  do {
    if (asks_all_holders || lacks_memory_) DODECA_CO_RETURN_IF_ERROR(co_await reserve_stripes());
    const TimePoint deadline = context_.connection.get_runtime().get_time() + kRetryTimeout;
    DODECA_CO_RETURN_IF_ERROR(co_await retry_while_fenced(
        context_.connection, key, deadline,
        [&](const GroupRoute& route) { return run_round(route, asks_all_holders, deadline); }));
  } while (lacks_memory_ && !is_complete());
  co_return {};
}

Task<Status> RowFetch::fetch_blocks(const ObjectKey& key) {
  if (co_await fetch_missing_blocks(key, false)) co_return {};
  // A block can be absent on an owner that is asked before its copy arrives, and then on a previous
  // holder that is asked after its release.
  co_return co_await fetch_missing_blocks(key, true);
}

Task<Status> RowFetch::fetch_from_holder(const GroupRoute& route, HolderIndex holder) {
  Result<GetBlocksResponse> response =
      co_await request_blocks(route, holder, /*accepts_stored_runs=*/true, prefetch_row_count_);
  DODECA_CO_RETURN_IF_ERROR(response);
  append_stored_blocks(response->stored_runs, response->blocks);
  add_blocks(route, holder, response->blocks);
  if (is_complete()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "slot={} lacks blocks from row={} on",
                       route.get_holder_slot(holder), rows_.front().index);
}

Task<Status> RowFetch::run_round(const GroupRoute& route, bool asks_all_holders,
                                 TimePoint deadline) {
  ClusterConnection& connection = context_.connection;
  // A source of a run takes as long as its owner would. A copy ignores the latencies of the steps
  // that the page caches serve.
  HedgePolicy source_policy = context_.run_policy;
  HedgePolicy& batch_policy = avoided_slots_.empty() ? context_.batch_policy : source_policy;
  RoundOptions options{
      .accepted_slots = get_complete_slots(),
      .includes_previous_holders = true,
      .hedge_policy = asks_all_holders ? &context_.first_round_policy : &batch_policy,
      .retry_deadline = deadline};
  const SlotSet responsive_slots = get_responsive_slots(connection, route, kStalledDuration);
  const SlotSet direct_slots = get_missing_required_slots();
  const SlotSet preferred_slots = (route.available_slots & responsive_slots) - avoided_slots_;
  const bool is_direct =
      !asks_all_holders && !requires_full_stripe_ && (direct_slots - preferred_slots).empty();
  if (is_direct) options.initial_slots = direct_slots;
  // Successive fetches of a run choose the same sources, which have prefetched it.
  const SlotSet source_slots = route.available_slots - avoided_slots_ - options.accepted_slots;
  for (int slot = 0; slot < kSlotCount && !avoided_slots_.empty(); ++slot) {
    if (source_slots.contains(slot) && options.initial_slots.size() < get_missing_count(true) &&
        is_holder_answering(connection, route.holders[slot])) {
      options.initial_slots.insert(slot);
    }
  }
  if (asks_all_holders) options.initial_slots = responsive_slots - options.accepted_slots;
  options.get_missing_count = [this, is_direct](bool is_degraded) {
    return lacks_memory_ ? 0 : get_missing_count(is_degraded || !is_direct);
  };
  const auto send = [this, &route, asks_all_holders,
                     initial_slots = options.initial_slots](HolderIndex holder) {
    const bool prefetches =
        !asks_all_holders && holder < kSlotCount && initial_slots.contains(holder);
    return request_blocks(route, holder, /*accepts_stored_runs=*/!asks_all_holders,
                          prefetches ? prefetch_row_count_ : 0);
  };
  const auto handle = [this, &route](HolderIndex holder, GetBlocksResponse& response) {
    const SlotIndex slot = route.get_holder_slot(holder);
    append_stored_blocks(response.stored_runs, response.blocks);
    add_blocks(route, holder, response.blocks);
    return get_complete_slots().contains(slot) ? ReplyOutcome::kAccepted : ReplyOutcome::kExhausted;
  };
  co_return co_await run_owner_round(connection, route, std::move(options), send, handle);
}

Result<BufferChain> RowFetch::decode_extent() {
  BufferChain output;
  output.reserve(rows_.size() * kDataSlotCount);
  for (Row& row : rows_) {
    DODECA_RETURN_IF_ERROR(layout_.reconstruct_row(blob_, row.blocks, row.direct_slots));
    for (std::size_t offset = row.interval.begin; offset < row.interval.end;) {
      const std::size_t block_offset = offset % row.block_size;
      const std::size_t length = std::min(row.block_size - block_offset, row.interval.end - offset);
      output.push_back(row.blocks[offset / row.block_size]->data.get_slice(block_offset, length));
      offset += length;
    }
  }
  return output;
}

void RowFetch::fill_cache() {
  constexpr SlotSet kDataSlots{(1 << kDataSlotCount) - 1};
  for (Row& row : rows_) {
    if (!context_.cache || is_run_ || row.present_slots.size() < min_piece_count_ ||
        !context_.cache->admit_row({blob_, blob_size_}, row.index) ||
        !layout_.reconstruct_row(blob_, row.blocks, kDataSlots)) {
      continue;
    }
    std::array<Buffer, kDataSlotCount> parts;
    for (int slot = 0; slot < kDataSlotCount; ++slot) parts[slot] = row.blocks[slot]->data;
    context_.cache->insert_row({blob_, blob_size_}, row.index, parts);
  }
}

bool RowFetch::is_row_complete(const Row& row) const {
  return row.present_slots.size() >= min_piece_count_ ||
         (!requires_full_stripe_ && (row.direct_slots - row.present_slots).empty());
}

int RowFetch::get_missing_count(bool should_decode) const {
  int count = 0;
  for (const Row& row : rows_) {
    if (!is_row_complete(row)) count = std::max(count, min_piece_count_ - row.present_slots.size());
  }
  return should_decode ? count : std::min(count, get_missing_required_slots().size());
}

SlotSet RowFetch::get_missing_required_slots() const {
  SlotSet slots;
  for (const Row& row : rows_) {
    if (!is_row_complete(row)) slots = slots | (row.direct_slots - row.present_slots);
  }
  return slots;
}

// Returns the slots that have nothing more to contribute.
SlotSet RowFetch::get_complete_slots() const {
  SlotSet slots = SlotSet::make_full();
  for (const Row& row : rows_) {
    if (!is_row_complete(row)) slots = slots & row.present_slots;
  }
  return slots;
}

}  // namespace dodeca
