#pragma once

#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// A Store on a copy of a node's disk that has lost every unsynced change. It has its own simulator,
// so it must not be created or read in a task.
class DiskCopy {
 public:
  DiskCopy(const Machine& machine, const ClusterOptions& options);

  // Null if the disk is not formatted.
  Store* get_store() const { return store_; }
  // Returns whether every block of `record` can be read and passes its checksum.
  bool verify_pieces(ShardId shard, const WriteRecord& record);

 private:
  Simulator simulator_{0};
  SimulatedDisk disk_{simulator_};
  SimulatedProcess process_{simulator_, "disk copy", make_host(1)};
  Store* store_ = nullptr;
};

// What a node holds of one write.
struct HeldWrite {
  bool has_version = false;
  bool has_pieces = false;
  bool has_higher_version = false;
};

// Reads the nodes' disks without a request to them. It must not be used in a task.
class DiskInspector {
 public:
  // A running store shows only what it believes to be durable, and is cheap to ask. With
  // `copies_every_disk`, the inspector does not trust it, and also reads the blocks; such an
  // inspector must not be kept while the simulator runs.
  DiskInspector(SimulatedCluster& cluster, bool copies_every_disk)
      : cluster_(cluster), copies_every_disk_(copies_every_disk) {}

  // Null if the disk is not formatted.
  Store* get_store(const Machine& machine);
  HeldWrite inspect_write(const Machine& machine, ShardId shard, const WriteRecord& record);
  bool has_shard(const Machine& machine, ShardId shard);

 private:
  struct CachedCopy {
    std::uint64_t stop_count = 0;
    std::unique_ptr<DiskCopy> copy;
  };

  DiskCopy& get_copy(const Machine& machine);

  SimulatedCluster& cluster_;
  bool copies_every_disk_;
  std::map<Address, CachedCopy> copies_;
};

}  // namespace dodeca
