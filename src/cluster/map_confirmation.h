#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

// Brings the first map of a process up to date. A monitor that has restarted or is cut off serves
// a map of any age, whose access keys may have been revoked since.
class MapConfirmation {
 public:
  // Starts in the background. `connection` must outlive the confirmation.
  explicit MapConfirmation(ClusterConnection& connection);

  // Whether the map has once been as new as that of the leader or, without one, of the nodes.
  bool is_confirmed() const { return is_confirmed_; }
  // Returns kUnavailable at `deadline`.
  Task<Status> wait_until_confirmed(TimePoint deadline);

 private:
  Task<> confirm_map();
  Task<bool> fetch_map_from_nodes();

  ClusterConnection& connection_;
  bool is_confirmed_ = false;
  Notifier confirmed_;
  TaskScope tasks_;
};

}  // namespace dodeca
