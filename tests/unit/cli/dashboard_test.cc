#include "daemon/monitoring/dashboard.h"

#include <gmock/gmock.h>

#include <fstream>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/planner.h"
#include "monitor/status/health_codes.h"
#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int kRackCount = 50;
constexpr int kNodesPerRack = 20;
constexpr std::string_view kMarkup = "<img src=x> & 'quoted' \"text\"";

// 1,000 nodes. Rack r03 is leased and down, and 14 nodes of r07 are down.
ClusterMap make_large_map() {
  ClusterMap map = make_test_map(kRackCount * kNodesPerRack, 0);
  for (const NodeId id : get_node_ids(map)) {
    NodeInfo& node = map.get_node(id);
    node.rack = fmt::format("r{:02}", to_integer(id) / kNodesPerRack + 1);
    node.name = fmt::format("{}n{:02}", node.rack, to_integer(id) % kNodesPerRack + 1);
    node.capacity_bytes = 16'000'000'000'000;
  }
  map.groups = plan_initial_placement(map.nodes, 16384).value();
  for (NodeInfo& node : map.nodes) {
    if (node.rack == "r03") node.lease = Lease{LeaseState::kGranted};
    node.is_up = node.rack != "r03" && (node.rack != "r07" || node.name > "r07n14");
  }
  return map;
}

// Every rack is blocked by the nodes that are down, except the two that have them.
std::vector<RackSafety> make_racks(const ClusterMap& map) {
  Refusal refusal{"TOO_FEW_PIECES", "9 placement groups would have 9 available pieces."};
  for (const NodeInfo& node : map.nodes) {
    if (!node.is_up) refusal.blockers.push_back({node.name, "down", 9, std::string(kMarkup)});
  }
  std::vector<RackSafety> racks;
  for (std::size_t index = 0; index < map.nodes.size(); index += kNodesPerRack) {
    const NodeInfo& node = map.nodes[index];
    racks.push_back({node.rack, node.lease.has_value(), !node.is_up, true});
    if (node.is_up) racks.back().refusal = refusal;
  }
  return racks;
}

ClusterOverview make_overview(const ClusterMap& map) {
  const WallTime now(1'800'000'000s);
  ClusterOverview overview{.status = {.epoch = 48211, .time = now}, .racks = make_racks(map)};
  ClusterStatus& status = overview.status;
  std::vector<std::string> down_names;
  for (const NodeInfo& node : map.nodes) {
    NodeStatus& entry = status.nodes.emplace_back(NodeStatus{.name = node.name,
                                                             .rack = node.rack,
                                                             .is_up = node.is_up,
                                                             .used_bytes = node.capacity_bytes / 2,
                                                             .capacity_bytes = node.capacity_bytes,
                                                             .slot_count = 200});
    if (node.lease) {
      entry.state = NodeState::kMaintenance;
      overview.leases.push_back({node.name, node.rack, LeaseState::kGranted,
                                 fmt::format("{} {}", kMarkup, std::string(200, 'x')), true, false,
                                 false, 2h, now + 95min, now + 110min, std::string(kMarkup)});
    } else if (!node.is_up) {
      entry.state = NodeState::kDown;
      entry.transitions = {{"marked out and rebuilt", now + 24min}};
      down_names.push_back(node.name);
    }
  }
  status.group_count = map.groups.size();
  for (const GroupId group : get_group_ids(map)) {
    ++status.group_count_by_available_pieces[get_available_slots(map, group).size()];
  }
  HealthChecks checks;
  checks.add_list_check(HealthCode::kNodeDown, down_names);
  checks.fill_status(status);
  overview.events = {{1, now, "KEY_CREATED", {std::string(kMarkup), std::string(kMarkup)}}};
  return overview;
}

// The browser test of tests/cluster/test_dashboard.py displays the page of this one.
TEST(DashboardTest, SummarizesAThousandNodes) {
  const std::string page = render_dashboard(make_overview(make_large_map()), "mon1");
  for (const char* text :
       {"50 with 1000 nodes", "rack r03", "in 1h35m", "24 more", "34 down", "id='refusal-r50'",
        "<td>r50n20", "&#60;img src=x&#62; &#38; &#39;quoted&#39; &#34;text"}) {
    EXPECT_THAT(page, HasSubstr(text));
  }
  EXPECT_THAT(page, Not(HasSubstr("<img")));
  if (const char* path = std::getenv("DODECA_DASHBOARD_OUTPUT")) std::ofstream(path) << page;
}

TEST(DashboardTest, RendersAnEmptyClusterAndAMissingLeader) {
  EXPECT_THAT(render_dashboard(ClusterOverview{}, "mon1"),
              Not(testing::ContainsRegex("[^a-z]nan")));
  const std::string page = render_dashboard(make_error(ErrorCode::kTimeout, "{}", kMarkup), "mon1");
  EXPECT_THAT(page, HasSubstr("Monitor mon1 reaches no leader: &#60;img"));
}

}  // namespace
}  // namespace dodeca
