#include "monitor/state/map_invariants.h"

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "map/map_delta.h"

namespace dodeca {

Status check_map_invariants(const ClusterMap& map) {
  DODECA_RETURN_IF_ERROR(validate_map(map));
  bool has_pending_lease = false;
  for (const NodeInfo& node : map.nodes) {
    has_pending_lease |= node.lease && node.lease->state == LeaseState::kPending;
    const char* violation = nullptr;
    if (node.is_up && node.membership >= NodeMembership::kOut) {
      violation = "is up, but out or removed";
    } else if (node.lease && node.membership == NodeMembership::kRemoved) {
      violation = "is removed, but has a lease";
    } else if (!std::ranges::is_sorted(node.incomplete_groups)) {
      violation = "has unsorted incomplete_groups";
    }
    if (violation == nullptr) continue;
    return make_error(ErrorCode::kInternal, "node={} {}", node.name, violation);
  }
  if (has_pending_lease == map.barrier.has_value()) return {};
  return make_error(ErrorCode::kInternal, "has_pending_lease={} differs from has_barrier={}",
                    has_pending_lease, map.barrier.has_value());
}

void assert_map_transition(const ClusterMap& previous, const ClusterMap& next) {
  DODECA_CHECK(next.nodes.size() >= previous.nodes.size());
  // The state machine stops with a clear error at the map of a later release.
  if (next.header.feature_version > kLatestFeatureVersion) return;
  const Status status = check_map_invariants(next);
  if (status || !check_map_invariants(previous)) return;
  log_error("the map of epoch={} is invalid: {}", next.epoch, status.error().message);
  DODECA_CHECK(status);
}

}  // namespace dodeca
