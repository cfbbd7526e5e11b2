#include "cluster/loss_check.h"

#include "record/tail_key.h"

namespace dodeca {
namespace {

constexpr RowIndex kRowsPerStep = 16;

// Omits the holders that are declared lost.
std::vector<Address> list_holder_addresses(const ClusterMap& map, ShardId shard) {
  const PlacementGroup& group = map.get_group(shard.group);
  std::vector<Address> addresses;
  const auto add_holder = [&](NodeId id) {
    if (id == kNoNode || map.get_node(id).is_declared_lost) return;
    addresses.push_back(map.get_node(id).address);
  };
  add_holder(group.slots[shard.slot].owner);
  add_holder(group.slots[shard.slot].previous_holder);
  for (const RetainedHolder& holder : group.retained_holders) {
    if (holder.slot == shard.slot) add_holder(holder.node);
  }
  return addresses;
}

// Adds the slot of `request` to the entry of each requested row that it has or may have.
Task<> add_possible_rows(ClusterConnection& connection, const ClusterMap& map,
                         GetBlocksRequest request, std::vector<SlotSet>& slots_by_row) {
  RpcClient& client = connection.get_rpc_client();
  const SlotIndex slot = request.header.shard.slot;
  for (const Address address : list_holder_addresses(map, request.header.shard)) {
    Result<GetBlocksResponse> response = make_error(ErrorCode::kTimeout, "the holder is silent");
    if (client.get_unresponsive_duration(address) < kRetryTimeout)
      response = co_await client.call(address, request, kRetryTimeout);
    for (RowIndex index = 0; index < request.row_count; ++index) {
      const auto is_block_of_row = [&](const Block& block) {
        return block.row == request.first_row + index && verify_block(request.blob, slot, block);
      };
      if (!response || std::ranges::any_of(response->blocks, is_block_of_row))
        slots_by_row[index].insert(slot);
    }
  }
}

}  // namespace

SlotSet find_abandoned_slots(const ClusterMap& map, GroupId group) {
  SlotSet slots;
  for (SlotIndex slot = 0; slot < SlotIndex{kSlotCount}; ++slot) {
    if (list_holder_addresses(map, {group, slot}).empty()) slots.insert(slot);
  }
  return slots;
}

Task<bool> has_undecodable_row(ClusterConnection& connection, WriteRecord record,
                               SlotSet verified_slots) {
  if (verified_slots.size() >= kDataSlotCount || has_anchor(record)) co_return false;
  for (const BlobReference& blob : record.blobs) {
    const RowIndex end_row = get_row_count(blob.size);
    for (RowIndex row = 0; row < end_row; row += kRowsPerStep) {
      const MapPointer map = connection.get_map();
      const GroupRoute route = make_route(connection, record.key);
      const RowIndex row_count = std::min(kRowsPerStep, end_row - row);
      std::vector<SlotSet> slots_by_row(row_count, verified_slots);
      TaskScope scope;
      for (int slot = 0; slot < kSlotCount; ++slot) {
        if (verified_slots.contains(slot)) continue;
        scope.spawn(add_possible_rows(
            connection, *map, {route.make_header(slot), blob.id, row, row_count}, slots_by_row));
      }
      co_await scope.join_all();
      if (std::ranges::min(slots_by_row, {}, &SlotSet::size).size() < kDataSlotCount)
        co_return true;
    }
  }
  co_return false;
}

}  // namespace dodeca
