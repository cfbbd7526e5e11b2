#pragma once

// The metrics that several roles export.

#include "common/metrics_writer.h"
#include "protocol/monitor_protocol.h"

namespace dodeca {

inline void write_map_epoch(Epoch epoch, MetricsWriter& writer) {
  writer.add_gauge("dodeca_map_epoch", "The version of this process's cluster map.", epoch);
}

inline void write_traffic_counters(std::string_view name, const TrafficCounters& traffic,
                                   MetricsWriter& writer) {
  for (const auto& [cause, bytes] : {std::pair("rebuild", traffic.rebuilt_bytes),
                                     {"catch_up", traffic.catch_up_bytes},
                                     {"move", traffic.moved_bytes},
                                     {"scrub", traffic.scrub_repaired_bytes}}) {
    writer.add_counter(name, "Piece bytes that background work has written.", bytes,
                       {{"cause", cause}});
  }
}

}  // namespace dodeca
