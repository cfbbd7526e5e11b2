#include "object/rounds/notice_round.h"

#include "cluster/write_flow_control.h"

namespace dodeca {

void send_record(ClusterConnection& connection, const GroupRoute& route, WriteRecord record) {
  PutWriteRequest request{.record = std::move(record)};
  const SlotSet slots = get_responsive_slots(connection, route, kUnreachableDuration);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    request.header = route.make_header(slot);
    connection.get_rpc_client()
        .prepare_call(route.holders[slot].address, request, kMinWriteRequestTimeout)
        .set_callback([](const Result<PutWriteResponse>& /*reply*/) {});
  }
}

void send_saved_notice(ClusterConnection& connection, const GroupRoute& route, WriteRecord record) {
  record.is_saved = true;
  send_record(connection, route, std::move(record));
}

}  // namespace dodeca
