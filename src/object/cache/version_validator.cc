#include "object/cache/version_validator.h"

#include "cluster/owner_round.h"
#include "object/read/row_fetch.h"

namespace dodeca {

Task<Result<LatestTag>> VersionValidator::find_latest_tag(const GroupRoute& route,
                                                          const ObjectKey& key,
                                                          TimePoint deadline) {
  auto send = [this, &route, request = GetTagRequest{.key = key}](HolderIndex slot) mutable {
    request.header = route.make_header(slot);
    return connection_.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                     kReadRequestTimeout);
  };
  LatestTag latest;
  const auto handle = [&latest](HolderIndex, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    latest.add_response(response);
    return ReplyOutcome::kAccepted;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(connection_, route,
                                                     {.quorum_size = kValidationQuorum,
                                                      .initial_slots = choose_slots(route),
                                                      .hedge_policy = &hedge_policy_,
                                                      .retry_deadline = deadline},
                                                     std::move(send), handle));
  co_return latest;
}

// Rotates over the responsive owners, so that a hot key loads all of them equally.
SlotSet VersionValidator::choose_slots(const GroupRoute& route) {
  SlotSet slots;
  for (int step = 0; step < kSlotCount && slots.size() < kValidationQuorum; ++step) {
    const int slot = std::exchange(next_slot_, (next_slot_ + 1) % kSlotCount);
    if (route.available_slots.contains(slot) &&
        connection_.get_rpc_client().get_unresponsive_duration(route.holders[slot].address) <
            kStalledDuration) {
      slots.insert(slot);
    }
  }
  return slots;
}

}  // namespace dodeca
