#include "object/write/write_preparation.h"

#include "cluster/clock_round.h"
#include "cluster/group_route.h"

namespace dodeca {
namespace {

constexpr Duration kMapTimeout = 3s;

}  // namespace

Task<Status> refresh_map_and_clock(ClusterConnection& connection, const ObjectKey& key) {
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  DODECA_CO_RETURN_IF_ERROR(co_await wait_for_placement(connection, deadline));
  // The epoch of an outdated map may already be below the write horizon.
  Status status;
  TimePoint start_time;
  do {
    start_time = connection.get_runtime().get_time();
    status = co_await connection.fetch_recent_map(start_time + kMapTimeout);
  } while (connection.get_pause_detector().is_caused_by_pause(status, start_time));
  DODECA_CO_RETURN_IF_ERROR(status);
  if (needs_cluster_time(connection))
    DODECA_CO_RETURN_IF_ERROR(co_await read_cluster_time(connection, key));
  co_return Status{};
}

}  // namespace dodeca
