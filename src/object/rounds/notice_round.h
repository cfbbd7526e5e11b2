#pragma once

#include "cluster/group_route.h"
#include "cluster/write_flow_control.h"

namespace dodeca {

// Sends `request` to the reachable owners, and ignores their replies.
template <class Request>
void notify_owners(ClusterConnection& connection, const GroupRoute& route, Request request) {
  const SlotSet slots = get_responsive_slots(connection, route, kUnreachableDuration);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    request.header = route.make_header(slot);
    connection.get_rpc_client()
        .prepare_call(route.holders[slot].address, request, kMinWriteRequestTimeout)
        .set_callback([](const Result<typename Request::Response>& /*reply*/) {});
  }
}

void send_record(ClusterConnection& connection, const GroupRoute& route, WriteRecord record);

// Tells the owners that `record` is saved, so that they free the lower versions of its key. Best
// effort, and never repeated under a newer map: an owner that misses it only keeps them for longer.
void send_saved_notice(ClusterConnection& connection, const GroupRoute& route, WriteRecord record);

}  // namespace dodeca
