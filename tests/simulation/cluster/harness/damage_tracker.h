#pragma once

#include <set>

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Tracks the slots that may have lost acknowledged data and are not yet repaired. The guarantees
// cover kMaxDamagedSlotCount of them in a group.
class DamageTracker {
 public:
  static constexpr int kMaxDamagedSlotCount = kWriteQuorum - kReadQuorum;

  explicit DamageTracker(SimulatedCluster& cluster);

  // Returns whether the loss of the disk of `machine` would be within the guarantees.
  bool can_damage_node(const Machine& machine) const;
  // The node repairs an old or empty disk after its next start. A flipped bit is latent: it may
  // remain until an audit.
  void record_damage(const Machine& machine, bool is_latent);
  void clear_latent_damage();

  SlotSet get_damaged_slots(GroupId group) const;
  bool is_shard_damaged(ShardId shard, NodeId node) const;
  bool has_latent_damage() const;

 private:
  struct Damage {
    ShardId shard;
    NodeId node = kNoNode;
    Epoch epoch = 0;
    bool is_latent = false;
    // A holder in the group was declared lost, so the repair may have skipped a version.
    bool has_overlapped_declaration = false;
  };

  std::vector<Damage> list_node_damage(const Machine& machine, bool is_latent) const;
  bool is_repaired(const Damage& damage, const ClusterMap& map) const;
  void observe_map(const ClusterMap& previous, const ClusterMap& next);

  SimulatedCluster& cluster_;
  std::vector<Damage> damages_;
};

}  // namespace dodeca
