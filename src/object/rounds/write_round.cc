#include "object/rounds/write_round.h"

#include "map/availability.h"

namespace dodeca {

WriteCharge compute_write_charge(WriteLane lane, std::span<const Block> blocks) {
  WriteCharge charge{lane};
  for (const Block& block : blocks) charge.cost += block.data.size();
  return charge;
}

RoundOptions make_write_round_options(ClusterConnection& connection, const GroupRoute& route,
                                      WriteLane lane) {
  WriteFlowControl& flow = connection.get_write_flow_control();
  const SlotSet overflowing_slots = flow.get_overflowing_slots(route, lane);
  const bool hedges_late = lane == WriteLane::kStreamed || !overflowing_slots.empty();
  return {.quorum_size = kWriteQuorum,
          .eligible_slots = route.counted_slots,
          .initial_slots =
              get_responsive_slots(connection, route, kUnreachableDuration) - overflowing_slots,
          .fixed_hedge_delay =
              hedges_late ? flow.scale_timeout(kUnreachableDuration) : kStalledDuration,
          .retry_deadline = connection.get_runtime().get_time() + kRetryTimeout,
          .waits_for_busy_owners = true};
}

bool has_reachable_write_quorum(ClusterConnection& connection, const ObjectKey& key,
                                SlotSet slots) {
  const GroupRoute route = make_route(connection, key);
  const SlotSet reachable_slots = get_up_slots(*connection.get_map(), route.group) &
                                  get_responsive_slots(connection, route, kRetryTimeout);
  return (slots & route.counted_slots & reachable_slots).size() >= kWriteQuorum;
}

}  // namespace dodeca
