#include "report/node_list_report.h"

#include "common/units.h"
#include "report/status_json.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

std::uint64_t get_live_bytes(const NodeStatus& node) {
  return node.used_bytes - node.reclaimable_bytes;
}

double get_fill_ratio(const NodeStatus& node) {
  return static_cast<double>(get_live_bytes(node)) /
         std::max<std::uint64_t>(node.capacity_bytes, 1);
}

}  // namespace

std::string format_node_usage(const NodeStatus& node) {
  return fmt::format("{} of {} ({:.0f}%)", format_size(get_live_bytes(node)),
                     format_size(node.capacity_bytes), 100 * get_fill_ratio(node));
}

Report make_node_list_report(ClusterStatus status, const std::vector<std::string>& racks,
                             bool sorts_by_usage) {
  std::erase_if(status.nodes, [&](const NodeStatus& node) {
    return !racks.empty() && std::ranges::count(racks, node.rack) == 0;
  });
  if (sorts_by_usage) {
    std::ranges::sort(status.nodes, {}, [](const NodeStatus& node) {
      return std::pair(-get_fill_ratio(node), std::string_view(node.name));
    });
  }
  Report report{.json = {{"epoch", status.epoch}, {"nodes", convert_to_json(status)["nodes"]}}};
  add_confirmation(report, std::ranges::count(status.health_checks, kUnconfirmedHealthCode,
                                              &HealthCheck::code) == 0);
  report.add_line("{} at map version {}.", format_count(status.nodes.size(), "node"), status.epoch);
  TableRows rows;
  for (const NodeStatus& node : status.nodes) {
    rows.push_back({node.name, node.rack, format_address(node.address), format_node_state(node),
                    std::to_string(node.slot_count), format_node_usage(node),

                    node.version.empty() ? "-" : node.version});
  }
  report.add_table({"NODE", "RACK", "ADDRESS", "STATE", "SLOTS", "LIVE", "VERSION"},
                   std::move(rows));
  return report;
}

}  // namespace dodeca
