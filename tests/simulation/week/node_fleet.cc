#include "simulation/week/node_fleet.h"

#include "map/id_ranges.h"

namespace dodeca {
namespace {

// 5,000 writes/s of 100 kB, as 12 pieces over 260 nodes.
constexpr std::uint64_t kWrittenBytesPerSecond = 2'900'000;
// What one hard disk can spare for each kind of background transfer.
constexpr std::uint64_t kDiskBytesPerSecond = 100'000'000;

std::uint64_t compute_bytes(std::optional<std::uint64_t> bytes_per_second, Duration duration) {
  return std::min(bytes_per_second.value_or(UINT64_MAX), kDiskBytesPerSecond) * (duration / 1ms) /
         1000;
}

// Returns the part of `needed_bytes` that `budget` covers, and deducts it.
std::uint64_t take_bytes(std::uint64_t& budget, std::uint64_t needed_bytes) {
  const std::uint64_t bytes = std::min(budget, needed_bytes);
  budget -= bytes;
  return bytes;
}

}  // namespace

Task<> NodeFleet::add_node(std::string name, std::string rack, std::uint64_t capacity_bytes) {
  const auto index = static_cast<std::uint32_t>(nodes_.size());
  nodes_.push_back({{std::move(name),
                     std::move(rack),
                     {make_host(100 + index), 7100},
                     capacity_bytes,
                     DiskId{index}},
                    monitor_.process.get_time()});
  return restart_node(NodeId(index));
}

Task<> NodeFleet::restart_node(NodeId id) {
  ModelledNode& node = get_node(id);
  node.registration.boot_id = BootId{monitor_.process.generate_random()};
  if (contains_node(map_, id))
    node.registration.previous_start_epoch = map_.get_node(id).start_epoch;
  while (!co_await monitor_.leader.get_registration_service().handle_request(node.registration)) {
    co_await monitor_.process.sleep_for(200ms);
  }
  node.traffic = {};
  resume_node(id);
}

void NodeFleet::adopt_map() {
  transfers_.resize(map_.groups.size() * kSlotCount);
  for (ModelledNode& node : nodes_) {
    node.owned_groups.clear();
    node.previous_slot_count = 0;
    node.switching_shards.clear();
    node.incoming_shards.clear();
  }
  for (const ShardId shard : get_shard_ids(map_)) {
    const SlotAssignment& slot = map_.get_slot(shard);
    SlotTransfer& transfer = get_transfer(shard);
    if (std::exchange(transfer.ownership_epoch, slot.ownership_epoch) != slot.ownership_epoch) {
      const std::uint64_t held_bytes =
          slot.owner == transfer.destination ? transfer.copied_bytes : 0;
      transfer.missing_bytes = slot.is_rebuild ? bytes_per_slot_ - held_bytes : 0;
    }
    if (std::exchange(transfer.destination, slot.destination) != slot.destination) {
      transfer.copied_bytes = 0;
    }
    get_node(slot.owner).owned_groups.push_back(shard.group);
    if (slot.destination != kNoNode) get_node(slot.destination).incoming_shards.push_back(shard);
    if (slot.previous_holder == kNoNode) continue;
    get_node(slot.owner).switching_shards.push_back(shard);
    ++get_node(slot.previous_holder).previous_slot_count;
  }
}

bool NodeFleet::is_copy_runnable(ShardId shard) {
  return get_transfer(shard).copied_bytes < bytes_per_slot_ && is_move_runnable(map_, shard);
}

void NodeFleet::transfer_bytes(Duration duration) {
  for (ModelledNode& node : nodes_) node.readable_bytes = compute_bytes(std::nullopt, duration);
  for (ModelledNode& node : nodes_) {
    if (node.stop_time) {
      node.backlog_bytes += compute_bytes(kWrittenBytesPerSecond, duration);
    } else {
      transfer_node_bytes(node, duration);
    }
  }
}

void NodeFleet::transfer_node_bytes(ModelledNode& node, Duration duration) {
  std::uint64_t budget = compute_bytes(std::nullopt, duration);
  const std::uint64_t repaired_bytes = take_bytes(budget, node.backlog_bytes);
  node.backlog_bytes -= repaired_bytes;
  node.traffic.catch_up_bytes += repaired_bytes;

  budget = compute_bytes(node.budgets.rebuild_bytes_per_second, duration);
  for (const ShardId shard : node.switching_shards) {
    const std::uint64_t bytes = take_bytes(budget, get_transfer(shard).missing_bytes);
    get_transfer(shard).missing_bytes -= bytes;
    node.traffic.rebuilt_bytes += bytes;
  }
  budget = compute_bytes(node.budgets.move_bytes_per_second, duration);
  for (const ShardId shard : node.incoming_shards) {
    if (budget == 0) break;
    ModelledNode& source = get_node(map_.get_slot(shard).owner);
    if (!is_copy_runnable(shard) || source.stop_time) continue;
    const std::uint64_t bytes = take_bytes(
        budget,
        std::min(source.readable_bytes, bytes_per_slot_ - get_transfer(shard).copied_bytes));
    source.readable_bytes -= bytes;
    get_transfer(shard).copied_bytes += bytes;
    node.traffic.moved_bytes += bytes;
  }
}

HeartbeatRequest NodeFleet::make_heartbeat(NodeId id) {
  ModelledNode& node = get_node(id);
  HeartbeatRequest heartbeat{
      .node = id,
      .boot_id = node.registration.boot_id,
      .sequence_number = ++node.sequence_number,
      .map_epoch = map_.epoch,
      .used_bytes = (node.owned_groups.size() + node.previous_slot_count) * bytes_per_slot_,
      .piece_bytes = node.owned_groups.size() * bytes_per_slot_,
      .traffic = node.traffic};
  heartbeat.durable_map_epoch = map_.epoch;
  if (node.backlog_bytes > 0) {
    heartbeat.incomplete_groups = node.owned_groups;
  } else if (map_.barrier) {
    heartbeat.completed_barrier_epoch = map_.barrier->epoch;
  }
  for (const ShardId shard : node.switching_shards) {
    const SlotTransfer& transfer = get_transfer(shard);
    std::erase(heartbeat.incomplete_groups, shard.group);
    heartbeat.piece_bytes -= transfer.missing_bytes;
    heartbeat.used_bytes -= transfer.missing_bytes;
    if (transfer.missing_bytes == 0 && node.backlog_bytes == 0) {
      heartbeat.verified_shards.push_back({shard, transfer.ownership_epoch});
    }
  }
  for (const ShardId shard : node.incoming_shards) {
    const SlotTransfer& transfer = get_transfer(shard);
    heartbeat.used_bytes += transfer.copied_bytes;
    heartbeat.runnable_copy_count += is_copy_runnable(shard);
    if (transfer.copied_bytes == bytes_per_slot_) {
      heartbeat.copied_shards.push_back({shard, transfer.ownership_epoch});
    }
  }
  return heartbeat;
}

Task<> NodeFleet::send_heartbeats() {
  for (const NodeId id : get_node_ids(map_)) {
    ModelledNode& node = get_node(id);
    if (node.stop_time) continue;
    const auto response = co_await monitor_.leader.handle_heartbeat(make_heartbeat(id));
    if (response) node.budgets = *response;
  }
}

int NodeFleet::count_available_pieces(GroupId group, TimePoint detection_time) {
  return std::ranges::count_if(map_.get_group(group).slots, [&](const SlotAssignment& slot) {
    const ModelledNode& node = get_node(slot.owner);
    const bool is_serving =
        node.stop_time ? *node.stop_time > detection_time : node.backlog_bytes == 0;
    return is_serving && !map_.get_node(slot.owner).lease && slot.previous_holder == kNoNode;
  });
}

}  // namespace dodeca
