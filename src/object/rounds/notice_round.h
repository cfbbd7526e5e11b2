#pragma once

#include "cluster/group_route.h"

namespace dodeca {

// Sends `record` to the reachable owners, and ignores their replies.
void send_record(ClusterConnection& connection, const GroupRoute& route, WriteRecord record);

// Tells the owners that `record` is saved, so that they free the lower versions of its key. Best
// effort, and never repeated under a newer map: an owner that misses it only keeps them for longer.
void send_saved_notice(ClusterConnection& connection, const GroupRoute& route, WriteRecord record);

}  // namespace dodeca
