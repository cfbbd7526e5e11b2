#include "monitor/state/monitor_state.h"

namespace dodeca {

void add_traffic_increase(TrafficCounters& total, const TrafficCounters& previous,
                          const TrafficCounters& current) {
  for (const auto counter :
       {&TrafficCounters::rebuilt_bytes, &TrafficCounters::catch_up_bytes,
        &TrafficCounters::moved_bytes, &TrafficCounters::scrub_repaired_bytes}) {
    total.*counter += std::max(current.*counter, previous.*counter) - previous.*counter;
  }
}

std::vector<std::uint64_t> get_placement_capacities(const ClusterMap& map) {
  std::vector<std::uint64_t> capacities;
  capacities.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) {
    capacities.push_back(node.membership == NodeMembership::kIn ? node.capacity_bytes : 0);
  }
  return capacities;
}

}  // namespace dodeca
