#pragma once

// A leader of release 0.1 ignores the monitors on the machine of a selected node. After a failure
// during the barrier, it also grants 10 pieces to a request for 11. Below kFeatureVersion2, the
// command therefore checks both itself.

#include "cli/lease_request.h"

namespace dodeca {

// Like a call of the leader with `request`.
Task<Result<MaintenanceResponse>> check_verified_leases(ClusterConnection& connection,
                                                        CheckMaintenanceRequest request,
                                                        TimePoint deadline);

// Like request_leases. Releases the new leases and returns a refusal if they leave too few pieces.
Task<Result<MaintenanceResponse>> request_verified_leases(ClusterConnection& connection,
                                                          RequestMaintenanceRequest request,
                                                          TimePoint deadline);

// Evaluates the leases that `nodes` have in `map` as a new request.
std::optional<Refusal> verify_piece_count(ClusterMap map, const std::vector<std::string>& nodes,
                                          int min_piece_count);

}  // namespace dodeca
