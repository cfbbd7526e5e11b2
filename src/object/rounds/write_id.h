#pragma once

#include <algorithm>

#include "cluster/cluster_clock.h"

namespace dodeca {

inline std::uint64_t convert_to_id_timestamp(WallTime time) {
  return std::max<std::int64_t>(time.time_since_epoch() / 1us, 0);
}

inline WriteId draw_write_id(Runtime& runtime) {
  return {convert_to_id_timestamp(runtime.get_wall_time()), runtime.generate_random()};
}

// Corrects an `id` from a local clock that is wrong, because the timestamp of a version's id bounds
// the dates of its successors; see get_time_bound_ms.
inline void correct_id_timestamp(WriteId& id, const ClusterClock& clock) {
  const std::uint64_t now_us = convert_to_id_timestamp(clock.get_time());
  if (clock.is_local_clock_wrong() || id.timestamp_us > now_us) id.timestamp_us = now_us;
}

}  // namespace dodeca
