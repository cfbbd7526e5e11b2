#include "object/read/run_fetch.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

// The sources of a step have 1 MiB.
constexpr RowIndex kRowsPerStep = 2;

// Hedges are limited to one extra request per read.
bool try_take_hedge_tokens(HedgePolicy& policy) {
  HedgePolicy remaining = policy;
  for (int count = 0; count < kDataSlotCount; ++count) {
    if (!remaining.try_take_token()) return false;
  }
  policy = remaining;
  return true;
}

}  // namespace

RunFetch::RunFetch(ReadContext& context, const ObjectKey& key, const BlobExtent& extent,
                   RowIndex prefetch_row_count)
    : context_(context),
      key_(key),
      route_(make_route(context.connection, key)),
      remainder_(extent),
      slot_(extent.plan_read(1).slot.value()),
      prefetch_row_count_(prefetch_row_count),
      start_time_(context.connection.get_runtime().get_time()) {
  if (is_holder_answering(context.connection, route_.holders[slot_]))
    owner_task_.spawn(fetch_from_owner(extent));
}

Task<> RunFetch::fetch_from_owner(BlobExtent extent) {
  RowFetch fetch(context_, extent);
  fetch.set_prefetch_row_count(prefetch_row_count_);
  if (co_await fetch.fetch_from_holder(route_, slot_))
    owner_bytes_ = fetch.decode_extent().value_or(BufferChain());
  changed_.notify_all();
}

Task<> RunFetch::wait_for_owner() {
  Runtime& runtime = context_.connection.get_runtime();
  HedgePolicy& policy = context_.run_policy;
  while (!owner_task_.empty() && is_holder_answering(context_.connection, route_.holders[slot_])) {
    if (runtime.get_time() - start_time_ >= policy.get_delay() && try_take_hedge_tokens(policy)) {
      count_rare_path("reader hedges a run");
      prefetch_row_count_ = 0;
      break;
    }
    co_await changed_.wait_until(runtime, runtime.get_time() + kStalledDuration);
  }
  if (records_latency_) policy.record_round(runtime.get_time() - start_time_);
}

Task<Result<BufferChain>> RunFetch::read_next(BlockReservation& reservation, TimePoint deadline) {
  if (!std::exchange(is_hedged_, true)) co_await wait_for_owner();
  std::optional<Result<BufferChain>> result;
  TaskScope step_task;
  if (owner_bytes_.empty()) step_task.spawn(decode_step(reservation, deadline, result));
  // After a failed step, the owner may still answer, unless it is unreachable.
  const auto is_owner_awaited = [&] {
    return !owner_task_.empty() && is_holder_answering(context_.connection, route_.holders[slot_]);
  };
  Runtime& runtime = context_.connection.get_runtime();
  while (owner_bytes_.empty() && (!result || (!*result && is_owner_awaited())))
    co_await changed_.wait_until(runtime, runtime.get_time() + kUnreachableDuration);
  if (!owner_bytes_.empty()) {
    const auto block_count =
        static_cast<std::ptrdiff_t>(remainder_.get_block_bytes() / kMaxBlockSize);
    owner_bytes_.erase(owner_bytes_.begin(), owner_bytes_.end() - block_count);
    result = std::move(owner_bytes_);
  }
  if (*result) remainder_.interval.begin += get_total_size(**result);
  co_return std::move(*result);
}

Task<> RunFetch::decode_step(BlockReservation& reservation, TimePoint deadline,
                             std::optional<Result<BufferChain>>& result) {
  count_rare_path("reader decodes a run");
  RowFetch fetch(context_, {remainder_.blob, remainder_.plan_read(kRowsPerStep).interval});
  fetch.limit_memory(reservation, deadline);
  fetch.avoid_slot(slot_);
  fetch.set_prefetch_row_count(std::exchange(prefetch_row_count_, 0));
  const Status status = co_await fetch.fetch_blocks(key_);
  result = status.and_then([&] { return fetch.decode_extent(); });
  changed_.notify_all();
}

void fill_cache_from_bytes(ReadContext& context, const BlobExtent& extent,
                           const BufferChain& bytes) {
  if (!context.cache) return;
  std::uint64_t offset = extent.interval.begin;
  for (std::size_t index = 0; index + kDataSlotCount <= bytes.size(); ++index) {
    const std::span parts = std::span(bytes).subspan(index, kDataSlotCount);
    if (offset % kRowSize == 0 && get_total_size(parts) == kRowSize &&
        context.cache->admit_row(extent.blob, offset / kRowSize)) {
      context.cache->insert_row(extent.blob, offset / kRowSize, parts);
    }
    offset += bytes[index].size();
  }
}

}  // namespace dodeca
