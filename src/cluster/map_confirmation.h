#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

struct MapSnapshot {
  ClusterMap map;
  BucketConfigurations configurations;
};

// A process may have its map from monitors that were restored from copies. Returns the map of a
// leader that does not continue it, if kReadQuorum owners of every group follow that leader.
Task<std::optional<MapSnapshot>> find_majority_history(ClusterConnection& connection);

// Brings the first map of a process up to date. A monitor that has restarted or is cut off serves
// a map of any age, whose access keys may have been revoked since.
class MapConfirmation {
 public:
  // Starts in the background. `connection` must outlive the confirmation.
  explicit MapConfirmation(ClusterConnection& connection);

  // Whether the map has once been as new as that of the leader or, without one, of the nodes.
  // Monitors on empty disks confirm a map without a placement, which says nothing about the next.
  bool is_confirmed() const {
    return is_placement_confirmed_ || confirmed_epoch_ == connection_.get_map()->epoch;
  }
  // Returns kUnavailable at `deadline`.
  Task<Status> wait_until_confirmed(TimePoint deadline);

 private:
  Task<> confirm_map();
  Task<bool> fetch_map_from_nodes();

  ClusterConnection& connection_;
  bool is_placement_confirmed_ = false;
  std::optional<Epoch> confirmed_epoch_;
  Notifier confirmed_;
  TaskScope tasks_;
};

}  // namespace dodeca
