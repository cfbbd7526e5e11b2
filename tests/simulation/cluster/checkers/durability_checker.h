#pragma once

#include "simulation/cluster/harness/damage_tracker.h"
#include "simulation/cluster/harness/disk_inspector.h"
#include "simulation/cluster/workloads/workload.h"

namespace dodeca {

// Checks the acknowledged writes against the contents of the disks.
//
// At all times, 10 slots are damaged or hold the latest acknowledged write of a key, or a higher
// version, on a node without a granted lease (P1 and P3). When any map drops a former owner
// of a slot, that node still has its shard, and the present owner has each of its pieces (P5).
// Versions below a tombstone that a checkpoint collects are exempt, and no undamaged owner may then
// have one as its highest. A lease takes no piece from an object that was lost at its grant, nor
// from a released slot's retained holder that was declared lost then.
class DurabilityChecker {
 public:
  // A check uses copies of all disks after a power loss with `disk_copy_probability`.
  DurabilityChecker(SimulatedCluster& cluster, const DamageTracker& damage,
                    double disk_copy_probability);

  // May be called in a task.
  void observe_acknowledgement(const Operation& operation);
  // The same for the write `id`, and for each of its tails.
  void observe_saved_write(const ObjectKey& key, const WriteId& id);
  // Requires that `slot_count` slots hold each acknowledged write, on copies of the disks.
  void check_disk_copies(int slot_count, const char* occasion);

 private:
  using HolderFilter = std::function<bool(ShardId, NodeId)>;

  struct Grant {
    bool was_declared_lost = false;
    std::set<WriteId> lost_writes;
  };

  // The disk of a former owner when it lost the slot.
  struct RetainedShard {
    bool was_stored = false;
    std::uint64_t disk_damage_count = 0;
  };

  void check_acknowledgement(const Operation& operation);
  void check_saved_write(const ObjectKey& key, const WriteId& id);
  void add_acknowledged_record(const WriteRecord& record);
  std::optional<WriteRecord> find_record(const Operation& operation);
  void check_map_change(const ClusterMap& previous, const ClusterMap& next);
  void record_collected_tombstones(GroupId group, Epoch horizon);
  void check_tombstone_is_shared(GroupId group, const WriteRecord& tombstone);
  bool is_collected(const WriteRecord& record) const;
  void record_displaced_owner(const ClusterMap& map, ShardId shard, NodeId node);
  void check_release(ShardId shard, NodeId holder, RetainedShard retained);
  // Extends `slots`, up to `slot_count`, by those in which a counted holder has `record`.
  SlotSet add_holding_slots(DiskInspector& inspector, const WriteRecord& record, SlotSet slots,
                            int slot_count, const HolderFilter& is_counted);
  std::set<WriteId> find_lost_writes();
  void check_record(DiskInspector& inspector, const WriteRecord& record, int slot_count,
                    const char* occasion);
  void sample_disk_copies(double weight, const char* occasion);

  SimulatedCluster& cluster_;
  const DamageTracker& damage_;
  double disk_copy_probability_;
  DiskInspector inspector_{cluster_, false};
  std::map<ObjectKey, WriteRecord> acknowledged_records_;  // The highest of each key.
  std::map<ObjectKey, Tag> collected_tags_;  // The writes up to this tag need no record.
  std::map<std::pair<ShardId, NodeId>, RetainedShard> retained_shards_;
  std::map<NodeId, Grant> grants_;  // The latest of each node.
};

}  // namespace dodeca
