#include "monitor/status/capacity.h"

#include <algorithm>

namespace dodeca {
namespace {

std::uint64_t subtract_to_zero(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// The totals of the nodes on one file system, each of which sees all of its free space.
struct FileSystem {
  void add_node(const NodeCapacity& node) {
    if (slot_count == 0) first_node = node.name;
    slot_count += node.slot_count;
    used_bytes += node.used_bytes;
    reclaimable_bytes += node.space.reclaimable_bytes;
    capacity_bytes += node.space.capacity_bytes;
    free_bytes = std::min(free_bytes, node.space.file_system_free_bytes);
    reserve_bytes = std::max(reserve_bytes, subtract_to_zero(node.space.capacity_bytes,
                                                             node.space.writable_capacity_bytes));
  }

  std::string first_node;
  std::uint64_t slot_count = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t reclaimable_bytes = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = UINT64_MAX;
  std::uint64_t reserve_bytes = 0;
};

}  // namespace

void fill_capacity(const std::vector<NodeCapacity>& nodes, std::size_t group_count,
                   ClusterStatus& status) {
  UsableCapacity usable;
  std::optional<std::uint64_t> free_bytes_per_slot;
  const auto apply_limit = [&](std::uint64_t free_bytes, std::uint64_t slot_count,
                               const std::string& name) {
    if (slot_count == 0 || free_bytes / slot_count >= free_bytes_per_slot.value_or(UINT64_MAX)) {
      return;
    }
    free_bytes_per_slot = free_bytes / slot_count;
    usable.limiting_node = name;
  };
  std::map<std::uint64_t, FileSystem> file_systems;
  std::uint64_t owner_live_bytes = 0;
  for (const NodeCapacity& node : nodes) {
    const std::uint64_t live_bytes =
        subtract_to_zero(node.used_bytes, node.space.reclaimable_bytes);
    status.raw_used_bytes += node.used_bytes;
    status.raw_reclaimable_bytes += node.used_bytes - live_bytes;
    if (node.slot_count > 0) owner_live_bytes += live_bytes;
    apply_limit(subtract_to_zero(node.space.writable_capacity_bytes, live_bytes), node.slot_count,
                node.name);
    if (node.space.file_system_id == 0) {
      status.raw_capacity_bytes += node.space.capacity_bytes;
    } else {
      file_systems[node.space.file_system_id].add_node(node);
    }
  }
  for (const auto& [id, totals] : file_systems) {
    status.raw_capacity_bytes +=
        std::min(totals.capacity_bytes, totals.used_bytes + totals.free_bytes);
    apply_limit(
        subtract_to_zero(totals.free_bytes + totals.reclaimable_bytes, totals.reserve_bytes),
        totals.slot_count, totals.first_node);
  }
  usable.used_bytes = get_usable_bytes(owner_live_bytes);
  usable.capacity_bytes =
      usable.used_bytes + free_bytes_per_slot.value_or(0) * group_count * kDataSlotCount;
  status.usable = std::move(usable);
}

}  // namespace dodeca
