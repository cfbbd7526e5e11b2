#pragma once

#include "cluster/cluster_connection.h"
#include "map/settings.h"

namespace dodeca {

// Sleeps for get_duration(const Settings&). A change of the settings takes effect at once.
template <class GetDuration>
Task<> sleep_for_setting(ClusterConnection& connection, GetDuration get_duration) {
  Runtime& runtime = connection.get_runtime();
  const TimePoint start_time = runtime.get_time();
  while (true) {
    const TimePoint end_time =
        start_time + get_duration(parse_settings(connection.get_map()->header));
    if (runtime.get_time() >= end_time) co_return;
    const Epoch next_epoch = connection.get_map()->epoch + 1;
    co_await connection.get_map_history().wait_for_epoch(next_epoch, end_time);
  }
}

}  // namespace dodeca
