#include "cluster/anchor_check.h"

#include "cluster/owner_round.h"
#include "protocol/tail_protocol.h"

namespace dodeca {
namespace {

// The pieces of former owners must not suffice to restore the anchor.
bool can_prove_release(const GroupRoute& route) {
  SlotSet former_slots;
  for (HolderIndex holder = 0; holder < std::ssize(route.holders); ++holder) {
    if (holder < kSlotCount && !route.holders[holder].is_up) return false;
    if (holder >= kSlotCount && route.holders[holder].node != kNoNode)
      former_slots.insert(route.get_holder_slot(holder));
  }
  return former_slots.size() < kDataSlotCount;
}

// Returns false once `owner_count` synced owners of the head lack the anchor of `tail`.
Task<Result<bool>> check_anchor_in_use(ClusterConnection& connection, const GroupRoute& route,
                                       const TailId& tail, int owner_count) {
  bool is_in_use = false;
  int missing_count = owner_count;
  const auto send = [&](HolderIndex slot) {
    return connection.get_rpc_client().prepare_call(
        route.holders[slot].address, CheckAnchorRequest{route.make_header(slot), tail.anchor},
        kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex /*slot*/, const CheckAnchorResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kExhausted;
    is_in_use |= response.is_in_use;
    --missing_count;
    return ReplyOutcome::kAccepted;
  };
  RoundOptions options{.fixed_hedge_delay = kUnreachableDuration};
  options.get_missing_count = [&](bool) { return is_in_use ? 0 : missing_count; };
  DODECA_CO_RETURN_IF_ERROR(
      co_await run_owner_round(connection, route, std::move(options), send, handle));
  co_return is_in_use;
}

}  // namespace

// One owner answers for most tails. A round is not atomic: an owner that has answered can restore
// the anchor for a late head from those that have not. The last round finds that head.
Task<bool> check_anchor_released(ClusterConnection& connection, TailId tail) {
  const GroupRoute route = make_route(connection, tail.head_key);
  if (!can_prove_release(route)) co_return false;
  for (const int owner_count : {1, kSlotCount, kSlotCount}) {
    if (co_await check_anchor_in_use(connection, route, tail, owner_count) != false)
      co_return false;
  }
  co_return true;
}

}  // namespace dodeca
