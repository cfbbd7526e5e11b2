#include "cluster/clock_round.h"

#include "cluster/owner_round.h"
#include "protocol/time_protocol.h"

namespace dodeca {
namespace {

// A stalled owner delays read_earliest_date by this much.
constexpr Duration kOptionalSampleTimeout = 100ms;

// Calls `add_time` with the slot and the wall time of each response, until `quorum_size` have come.
Task<Status> sample_clocks(ClusterConnection& connection, const GroupRoute& route, int quorum_size,
                           TimePoint deadline, std::function<void(SlotIndex, WallTime)> add_time) {
  const auto send = [&](HolderIndex slot) {
    return connection.get_rpc_client().prepare_call(route.holders[slot].address,
                                                    GetWallTimeRequest{}, kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex slot, const GetWallTimeRequest::Response& response) {
    add_time(slot, response.time);
    return ReplyOutcome::kAccepted;
  };
  // As in the write that follows, no stalled owner adds a delay.
  const RoundOptions options{
      .quorum_size = quorum_size,
      .initial_slots = get_responsive_slots(connection, route, kUnreachableDuration),
      .retry_deadline = deadline};
  co_return co_await run_owner_round(connection, route, options, send, handle);
}

Task<Result<WallTime>> run_clock_round(ClusterConnection& connection, const GroupRoute& route,
                                       TimePoint deadline) {
  ClockSamples samples(connection.get_runtime().get_time());
  const auto add_time = [&](SlotIndex slot, WallTime time) { samples.add_time(slot, time); };
  DODECA_CO_RETURN_IF_ERROR(
      co_await sample_clocks(connection, route, ClusterClock::kMinSampleCount, deadline, add_time));
  connection.get_clock().add_samples(samples);
  co_return samples.get_medians().first;
}

Task<> add_owner_time(ClusterConnection& connection, const Holder& owner, ClockSamples& samples) {
  const auto response = co_await connection.get_rpc_client().call(
      owner.address, GetWallTimeRequest{}, kOptionalSampleTimeout);
  if (response) samples.add_time(owner.slot, response->time);
}

}  // namespace

Task<Result<WallTime>> read_cluster_time(ClusterConnection& connection, ObjectKey key) {
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  co_return co_await retry_while_fenced(connection, key, deadline, [&](const GroupRoute& route) {
    return run_clock_round(connection, route, deadline);
  });
}

Task<WallTime> read_earliest_date(ClusterConnection& connection, ObjectKey key, TimePoint time) {
  const GroupRoute route = make_route(connection, key);
  ClockSamples samples(connection.get_runtime().get_time());
  TaskScope scope;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (route.holders[slot].is_up)
      scope.spawn(add_owner_time(connection, route.holders[slot], samples));
  }
  co_await scope.join_all();
  if (samples.get_count() < kWriteQuorum) {
    // One slow clock could otherwise decide. A late sample counts as read at its arrival, so that
    // its delay cannot raise the result.
    Runtime& runtime = connection.get_runtime();
    const auto add_time = [&](SlotIndex slot, WallTime owner_time) {
      samples.add_time(slot, owner_time - (runtime.get_time() - samples.get_start_time()));
    };
    // After a failure, the missing owners count as the slowest.
    std::ignore =
        co_await sample_clocks(connection, route, kWriteQuorum, runtime.get_time(), add_time);
  }
  const WallTime date = connection.get_clock().convert_time(time);
  if (samples.get_count() == 0) co_return date;
  // As in ClusterClock::add_samples, a slow round does not move the result.
  co_return std::min(date, samples.get_lowest_median() - (samples.get_start_time() - time));
}

bool needs_cluster_time(ClusterConnection& connection) {
  return connection.get_clock().needs_samples() &&
         connection.get_map()->header.feature_version >= kFeatureVersion4;
}

}  // namespace dodeca
