#include "object/write/piece_backfill.h"

#include "common/rare_path.h"
#include "object/rounds/write_round.h"
#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr RowIndex kRowsPerStep = 4;

// Returns the slots whose owners do not return every row of `rows`.
Task<SlotSet> find_lacking_slots(ClusterConnection& connection, const GroupRoute& route,
                                 const BlobId& blob, std::pair<RowIndex, RowIndex> rows,
                                 SlotSet slots) {
  const auto [first_row, end_row] = rows;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    const Result<GetBlocksResponse> response = co_await connection.get_rpc_client().call(
        route.holders[slot].address,
        GetBlocksRequest{route.make_header(slot), blob, first_row, end_row - first_row},
        kReadRequestTimeout);
    if (response && response->blocks.size() == end_row - first_row) slots.erase(slot);
  }
  co_return slots;
}

// `extent` consists of whole rows of layout 0.
Task<Result<BlocksBySlot>> encode_rows_again(ReadContext& context, const ObjectKey& key,
                                             BlobExtent extent) {
  RowFetch fetch(context, extent);
  DODECA_CO_RETURN_IF_ERROR(co_await fetch.fetch_missing_blocks(key, true));
  const Result<BufferChain> chain = fetch.decode_extent();
  DODECA_CO_RETURN_IF_ERROR(chain);
  BlocksBySlot blocks;
  RowIndex row = extent.interval.begin / kRowSize;
  for (Buffer bytes = join_buffers(*chain); !bytes.empty(); ++row) {
    auto row_blocks =
        encode_row(extent.blob.id, row, bytes.take_prefix(std::min(bytes.size(), kRowSize)));
    for (int slot = 0; slot < kSlotCount; ++slot)
      blocks[slot].push_back(std::move(row_blocks[slot]));
  }
  co_return blocks;
}

}  // namespace

OwnerChangeWatcher::OwnerChangeWatcher(ClusterConnection& connection, const ObjectKey& key,
                                       OwnerChange kind)
    : connection_(connection), key_(key), kind_(kind) {
  update_identities();
}

Task<SlotSet> OwnerChangeWatcher::wait_for_change() {
  if (!retried_slots_.empty()) co_await connection_.get_runtime().sleep_for(kRetryDelay);
  while (true) {
    const SlotSet slots = update_identities() | std::exchange(retried_slots_, {});
    if (!slots.empty()) co_return slots;
    const Epoch next_epoch = connection_.get_map()->epoch + 1;
    co_await connection_.get_map_history().wait_for_epoch(next_epoch, kNoDeadline);
  }
}

SlotSet OwnerChangeWatcher::update_identities() {
  const MapPointer map = connection_.get_map();
  const GroupId group = get_group_of_key(*map, key_);
  SlotSet changed_slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const NodeInfo& owner = map->get_node(map->get_group(group).slots[slot].owner);
    const std::uint64_t identity =
        kind_ == OwnerChange::kNewDisk ? to_integer(owner.disk_id) : to_integer(owner.boot_id);
    if (std::exchange(identities_[slot], identity) != identity) changed_slots.insert(slot);
  }
  return changed_slots;
}

Task<Status> backfill_pieces(ClusterConnection& connection, const ObjectKey& key, BlobExtent extent,
                             SlotSet slots, Epoch begin_epoch, bool is_superseded) {
  ReadContext context{connection};
  // Layouts differ only in the order of the blocks within a stripe, so each row is restored alike.
  const BlobReference blob{extent.blob.id, extent.blob.size};
  const Layout& layout = get_layout(extent.blob.layout);
  const auto find_stripe_row = [&](std::uint64_t offset) -> RowIndex {
    return offset / layout.get_stripe_size() * layout.get_stripe_row_count();
  };
  const RowIndex end_row =
      std::min(find_stripe_row(extent.interval.end - 1) + layout.get_stripe_row_count(),
               get_row_count(blob.size));
  Status status;
  for (RowIndex row = find_stripe_row(extent.interval.begin); row < end_row && !slots.empty();
       row += kRowsPerStep) {
    const RowIndex step_end_row = std::min(row + kRowsPerStep, end_row);
    const GroupRoute route = make_route(connection, key);
    // Another reader of the blob, or an earlier call, may have restored these rows.
    const SlotSet lacking_slots =
        co_await find_lacking_slots(connection, route, blob.id, {row, step_end_row}, slots);
    if (lacking_slots.empty()) continue;
    count_rare_path("transfer restores pieces that no record links");
    const ByteInterval interval{row * kRowSize, std::min(step_end_row * kRowSize, blob.size)};
    auto blocks = co_await encode_rows_again(context, key, {blob, interval});
    DODECA_CO_RETURN_IF_ERROR(blocks);
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (!lacking_slots.contains(slot)) continue;
      const PutBlocksRequest request{
          route.make_header(slot),    blob.id,       begin_epoch,
          std::move((*blocks)[slot]), is_superseded, compute_placement_hash(key)};
      const Result<EmptyResponse> response = co_await connection.get_rpc_client().call(
          route.holders[slot].address, request, kMinWriteRequestTimeout);
      if (response) continue;
      status = Failure(response.error());
      slots.erase(slot);  // The other owners still get their pieces.
    }
  }
  co_return status;
}

}  // namespace dodeca
