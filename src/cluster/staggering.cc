#include "cluster/staggering.h"

#include <boost/container/flat_map.hpp>

namespace dodeca {
namespace {

constexpr Duration kSpacingPerCost = 500us;

int count_nodes_of_largest_machine(const ClusterMap& map) {
  boost::container::flat_map<std::uint32_t, int> counts_by_host;
  int max_count = 0;
  for (const NodeInfo& node : map.nodes) {
    const std::uint32_t host = node.address.is_loopback() ? 0 : node.address.host;
    max_count = std::max(max_count, ++counts_by_host[host]);
  }
  return max_count;
}

}  // namespace

Duration draw_staggering_delay(Runtime& runtime, const ClusterMap& map, StaggeredWork work) {
  const Duration window = kSpacingPerCost * to_integer(work) * count_nodes_of_largest_machine(map);
  return Duration(runtime.generate_random() % (window.count() + 1));
}

}  // namespace dodeca
