#pragma once

// What the commands that take leases share.

#include "cluster/cluster_connection.h"
#include "config/parameters.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

Parameter make_min_pieces_parameter(int default_count);
Parameter make_ignore_lost_objects_parameter();

// Returns "--rack r01 --node r02n01". Requires: `selector` is not empty.
std::string format_selector(const NodeSelector& selector);

// Sends `request` every kRenewalInterval, and never completes.
Task<> send_renewals(ClusterConnection& connection, RenewMaintenanceRequest request);

// Sends `request` and its renewals. If the task or the process ends first, no lease is granted.
// A new leader gets only the remainder of `request.timeout`, so its refusal precedes `deadline`.
Task<Result<MaintenanceResponse>> request_leases(ClusterConnection& connection,
                                                 RequestMaintenanceRequest request,
                                                 TimePoint deadline);

}  // namespace dodeca
