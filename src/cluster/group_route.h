#pragma once

#include <boost/container/small_vector.hpp>

#include "cluster/cluster_connection.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// How long an operation retries owners that are syncing, fenced or reconnecting.
inline constexpr Duration kRetryTimeout = 5s;

// An owner that has been silent this long is read only if the others do not suffice.
inline constexpr Duration kStalledDuration = 20ms;
// An owner that has been silent this long is no longer sent writes, which would pile up in memory.
inline constexpr Duration kUnreachableDuration = 500ms;

// A write is announced to the monitors once this many counted owners have staged it.
inline constexpr int kAnnouncementQuorum = 7;

// Each attempt of an operation continues the work of the one before, so this many in a row are
// fenced only if the map changes faster than the owners can answer.
inline constexpr int kMaxFencedAttemptCount = 32;

// Holder i < kSlotCount is the owner of slot i; holder kSlotCount + i is its previous holder. The
// retained holders of the group follow from kHolderCount on.
using HolderIndex = int;
inline constexpr int kHolderCount = 2 * kSlotCount;

struct Holder {
  NodeId node = kNoNode;
  Address address;
  bool is_up = false;
  bool is_out = false;
  bool is_declared_lost = false;
  SlotIndex slot = 0;
};

using HolderList = boost::container::small_vector<Holder, kHolderCount>;

// What a request needs to know of one placement group under one map.
struct GroupRoute {
  GroupId group{};
  Epoch map_epoch = 0;
  Epoch changed_epoch = 0;
  SlotSet counted_slots;
  SlotSet available_slots;
  HolderList holders = HolderList(kHolderCount);

  SlotIndex get_holder_slot(HolderIndex holder) const {
    return holder < kHolderCount ? holder % kSlotCount : holders[holder].slot;
  }
  ShardHeader make_header(HolderIndex holder) const {
    return {{group, get_holder_slot(holder)}, changed_epoch};
  }
};

GroupRoute make_route(const ClusterMap& map, GroupId group);
// Requires: the placement is active.
GroupRoute make_route(ClusterConnection& connection, const ObjectKey& key);

// Returns whether the latest map has changed the changed_epoch of the group.
bool is_route_stale(ClusterConnection& connection, const GroupRoute& route);

// Returns the slots whose owners have been silent for less than `max_unresponsive_duration`.
SlotSet get_responsive_slots(ClusterConnection& connection, const GroupRoute& route,
                             Duration max_unresponsive_duration);

Status check_placement(const ClusterMap& map);
// Waits until check_placement succeeds, which it then does for every later map.
Task<Status> wait_for_placement(ClusterConnection& connection, TimePoint deadline);

// Runs `attempt`, of type Task<Result<T>>(const GroupRoute&), under the latest map, and again each
// time that it returns kStaleEpoch, or fails because this process was paused. Returns kUnavailable
// if it is still fenced after both `deadline` and kMaxFencedAttemptCount attempts.
template <class Attempt>
std::invoke_result_t<Attempt, const GroupRoute&> retry_while_fenced(ClusterConnection& connection,
                                                                    const ObjectKey& key,
                                                                    TimePoint deadline,
                                                                    Attempt attempt) {
  if (connection.get_map()->header.placement_state != PlacementState::kActive) {
    DODECA_CO_RETURN_IF_ERROR(co_await wait_for_placement(connection, deadline));
  }
  for (int attempt_count = 1;; ++attempt_count) {
    const GroupRoute route = make_route(connection, key);
    const TimePoint start_time = connection.get_runtime().get_time();
    auto result = co_await attempt(route);
    if (connection.get_pause_detector().is_caused_by_pause(result, start_time)) continue;
    if (!has_error_code(result, ErrorCode::kStaleEpoch)) co_return result;
    if (attempt_count >= kMaxFencedAttemptCount &&
        connection.get_runtime().get_time() >= deadline) {
      co_return Failure(Error{ErrorCode::kUnavailable, result.error().message});
    }
  }
}

}  // namespace dodeca
