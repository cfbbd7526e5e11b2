#pragma once

#include "simulation/week/direct_monitor.h"

namespace dodeca {

// A storage node that holds byte counts instead of data.
struct ModelledNode {
  RegisterNodeRequest registration;
  std::optional<TimePoint> stop_time;  // Set while it is stalled, rebooting, serviced or lost.
  std::uint64_t backlog_bytes = 0;     // Of the writes that it has missed.
  TrafficCounters traffic;
  std::uint64_t sequence_number = 0;
  HeartbeatResponse budgets{0, 0, 0};
  std::uint64_t readable_bytes = 0;  // What its disk can still send to moves in this interval.

  // Under the latest map.
  std::vector<GroupId> owned_groups;
  std::size_t previous_slot_count = 0;
  std::vector<ShardId> switching_shards;
  std::vector<ShardId> incoming_shards;
};

// Nodes that heartbeat, catch up, copy and rebuild at the budgets that the leader gives them.
class NodeFleet {
 public:
  NodeFleet(DirectMonitor& monitor, std::uint64_t bytes_per_slot)
      : monitor_(monitor), map_(monitor.context.map), bytes_per_slot_(bytes_per_slot) {}

  Task<> add_node(std::string name, std::string rack, std::uint64_t capacity_bytes);
  void stop_node(NodeId id) { get_node(id).stop_time = monitor_.process.get_time(); }
  void resume_node(NodeId id) { get_node(id).stop_time.reset(); }
  // Registers a new process.
  Task<> restart_node(NodeId id);

  // Requires: the node holds no slot.
  void replace_disk(NodeId id) {
    ModelledNode& node = get_node(id);
    node.registration.disk_id = DiskId{monitor_.process.generate_random()};
    node.backlog_bytes = 0;
  }

  // Call it after each change of the map.
  void adopt_map();
  // Performs the transfers of `duration`.
  void transfer_bytes(Duration duration);
  Task<> send_heartbeats();

  ModelledNode& get_node(NodeId id) { return nodes_.at(to_integer(id)); }
  // Counts by the state of the nodes, not by the leader's view of them. A node that stopped after
  // `detection_time` still counts.
  int count_available_pieces(GroupId group, TimePoint detection_time);

 private:
  struct SlotTransfer {
    Epoch ownership_epoch = 0;
    NodeId destination = kNoNode;
    std::uint64_t copied_bytes = 0;   // By `destination`.
    std::uint64_t missing_bytes = 0;  // On the owner.
  };

  SlotTransfer& get_transfer(ShardId shard) {
    return transfers_[to_integer(shard.group) * kSlotCount + shard.slot];
  }
  bool is_copy_runnable(ShardId shard);
  void transfer_node_bytes(ModelledNode& node, Duration duration);
  HeartbeatRequest make_heartbeat(NodeId id);

  DirectMonitor& monitor_;
  const ClusterMap& map_;
  const std::uint64_t bytes_per_slot_;
  std::deque<ModelledNode> nodes_;  // By node id.
  std::vector<SlotTransfer> transfers_;
};

}  // namespace dodeca
