#include "cluster/clock_round.h"

#include "cluster/owner_round.h"
#include "protocol/time_protocol.h"

namespace dodeca {
namespace {

Task<Result<WallTime>> run_clock_round(ClusterConnection& connection, const GroupRoute& route,
                                       TimePoint deadline) {
  ClockSamples samples(connection.get_runtime().get_time());
  const auto send = [&](HolderIndex slot) {
    return connection.get_rpc_client().prepare_call(route.holders[slot].address,
                                                    GetWallTimeRequest{}, kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex slot, const GetWallTimeRequest::Response& response) {
    samples.add_time(slot, response.time);
    return ReplyOutcome::kAccepted;
  };
  // As in the write that follows, no stalled owner adds a delay.
  const RoundOptions options{
      .quorum_size = ClusterClock::kMinSampleCount,
      .initial_slots = get_responsive_slots(connection, route, kUnreachableDuration),
      .retry_deadline = deadline};
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(connection, route, options, send, handle));
  connection.get_clock().add_samples(samples);
  co_return samples.get_medians().first;
}

}  // namespace

Task<Result<WallTime>> read_cluster_time(ClusterConnection& connection, ObjectKey key) {
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  co_return co_await retry_while_fenced(connection, key, deadline, [&](const GroupRoute& route) {
    return run_clock_round(connection, route, deadline);
  });
}

bool needs_cluster_time(ClusterConnection& connection) {
  return connection.get_clock().needs_samples() &&
         connection.get_map()->header.feature_version >= kFeatureVersion4;
}

}  // namespace dodeca
