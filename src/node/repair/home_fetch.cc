#include "node/repair/home_fetch.h"

#include "common/rare_path.h"
#include "node/repair/repair_calls.h"
#include "node/services/piece_source.h"
#include "object/cache/home_client.h"
#include "object/cache/read_copy.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

// The writer has used the second home if the first one was the absent node.
SlotIndex select_home_slot(std::uint64_t key_hash, SlotIndex own_slot) {
  const auto [first, second] = get_home_slots(key_hash);
  return first == own_slot ? second : first;
}

}  // namespace

std::optional<std::uint64_t> find_copy_key_hash(const WriteRecord& record) {
  if (record.key.kind != KeyKind::kObject || !record.version || !is_content_copyable(record) ||
      record.blobs.front().size > kMaxVolatileCopySize) {
    return std::nullopt;
  }
  return compute_long_key_hash(record.key);
}

Task<BatchBlocks> fetch_blocks_from_homes(ClusterConnection& connection, const BlockBatch& batch,
                                          std::span<const std::optional<std::uint64_t>> key_hashes,
                                          const RepairWindow::Reservation& reservation) {
  BatchBlocks blocks(batch.ranges.size());
  if (connection.get_map()->header.feature_version < kFeatureVersion5) co_return blocks;
  std::array<RangeIndexes, kSlotCount> indexes_by_home;
  for (std::size_t index = 0; index < key_hashes.size(); ++index) {
    if (key_hashes[index])
      indexes_by_home[select_home_slot(*key_hashes[index], batch.shard.slot)].push_back(index);
  }
  const GroupRoute route = make_route(*connection.get_map(), batch.shard.group);
  RpcClient& client = connection.get_rpc_client();
  RepairCalls calls(reservation, batch.count_bytes());
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const Holder& home = route.holders[slot];
    if (indexes_by_home[slot].empty() || !home.is_up ||
        reservation.get_window().is_slow(home.node) ||
        client.get_unresponsive_duration(home.address) > kShortBatchHedgeDelay) {
      continue;
    }
    EncodeCopiesRequest request{.slot = batch.shard.slot, .work_class = batch.work_class};
    for (const std::size_t index : indexes_by_home[slot])
      request.blobs.push_back({*key_hashes[index], batch.ranges[index].blob.id});
    calls.add_call(slot, home.node,
                   client.call(home.address, request, PieceSource::kRequestTimeout));
  }
  while (calls.get_pending_count() > 0) {
    auto reply =
        co_await calls.receive_reply(connection.get_runtime().get_time() +
                                     std::max(kShortBatchHedgeDelay, calls.get_expected_latency()));
    if (!reply) {
      // If more homes are late than a decoding can do without, this node's own link is slow.
      if (calls.get_pending_count() < kParitySlotCount) break;
      continue;
    }
    auto& [slot, response] = *reply;
    const RangeIndexes& indexes = indexes_by_home[slot];
    if (!validate_response(batch, indexes, batch.shard.slot, response)) continue;
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      if (!response->blocks[position].empty()) count_rare_path("a home encodes a missing piece");
      blocks[indexes[position]] = std::move(response->blocks[position]);
    }
  }
  co_return blocks;
}

}  // namespace dodeca
