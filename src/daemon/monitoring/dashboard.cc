#include "daemon/monitoring/dashboard.h"

#include <ranges>

#include "common/units.h"
#include "daemon/monitoring/dashboard_style.h"
#include "daemon/monitoring/html_writer.h"
#include "report/admin_reports.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

constexpr Duration kRefreshInterval = 5s;
constexpr std::size_t kMaxRowCount = 10;
// By NodeState. The letters keep the states distinct without color.
constexpr std::array<std::string_view, kNodeStateCount> kStateLetters = {"M", "O", "D",
                                                                         "C", "R", ""};

std::string format_countdown(WallTime time, WallTime now) {
  const auto seconds = std::chrono::round<std::chrono::seconds>(time - now);
  return seconds < 0s ? format_duration(-seconds) + " ago" : "in " + format_duration(seconds);
}

class DashboardWriter {
 public:
  DashboardWriter(const ClusterOverview& overview, HtmlWriter& html)
      : overview_(overview), status_(overview.status), html_(html) {}

  void write_body() {
    write_header();
    write_health_checks();
    html_.add_markup("<div class=row>");
    write_clients();
    write_groups();
    write_rebalance();
    html_.add_markup("</div>");
    write_racks();
    html_.add_markup("<div class=row>");
    write_safety();
    write_leases();
    write_abnormal_nodes();
    html_.add_markup("</div>");
    write_events();
  }

 private:
  void begin_section(std::string_view id, std::string_view title, std::string_view note = "") {
    html_.add_markup("<section id={}><h2>{} <small>{}</small></h2>", id, title, note);
  }

  void begin_table(std::initializer_list<std::string_view> headings) {
    html_.add_markup("<table><tr>");
    for (const std::string_view heading : headings) html_.add_markup("<th>{}", heading);
  }

  // Ends a section with a table of up to kMaxRowCount of `row_count` rows.
  void end_limited_table(std::size_t row_count, std::string_view command) {
    html_.add_markup("</table>");
    if (row_count == 0) html_.add_markup("<p>None.</p>");
    if (row_count > kMaxRowCount) {
      html_.add_markup("<p>{} more: <code>{}</code></p>", row_count - kMaxRowCount, command);
    }
    html_.add_markup("</section>");
  }

  // A value above zero is always visible.
  void write_bar(std::string_view color_class, double value, double total) {
    html_.add_markup("<div class='bar {}'><div style='width:{:.1f}%'></div></div>", color_class,
                     value <= 0 || total <= 0 ? 0 : std::clamp(100 * value / total, 1.0, 100.0));
  }

  void write_header() {
    html_.add_markup(
        "<header><h1>Dodeca</h1><span id=health class='badge {0}'>{0}</span>{1}<small>",
        get_health_name(status_.health), status_.summary);
    for (const MonitorStatus& monitor : status_.monitors) {
      const char* note = monitor.is_leader ? " leader" : monitor.is_in_quorum ? "" : " down";
      html_.add_markup("<span class='chip {}'>{}{}</span>", monitor.is_in_quorum ? "up" : "down",
                       monitor.name, note);
    }
    html_.add_markup(" map version {} at {} UTC</small></header>", status_.epoch,
                     format_time_of_day(status_.time, status_.time));
  }

  void write_health_checks() {
    if (status_.health_checks.empty()) return;
    html_.add_markup("<section id=checks>");
    begin_table({"Code", "Cause", "Remedy", "Next automatic action"});
    for (const HealthCheck& check : status_.health_checks) {
      html_.add_markup("<tr><td class={}><b>{}</b><td class=text>{}<td>{}<td class=text>{}",
                       get_health_name(check.severity), check.code, check.message, check.remedy,
                       format_next_action(check, status_.time));
    }
    html_.add_markup("</table></section>");
  }

  void write_clients() {
    begin_section(
        "clients", "Clients",
        fmt::format("last {}; charts: last {}", format_duration(kClientLoadWindow),
                    format_duration(overview_.client_history.size() * kClientLoadWindow)));
    begin_table({"", "Requests/s", "Data", "p50", "p99", "Errors/s"});
    const ClientLoad& clients = status_.clients;
    for (const auto& [name, load] : {std::pair("reads", clients.reads),
                                     {"writes", clients.writes},
                                     {"other", clients.others}}) {
      html_.add_markup("<tr><td class={0}><b>{0}</b><td>{1:.0f}<td>{2}<td>{3}<td>{4}<td>{5:.3g}",
                       name, std::ceil(load.get_request_rate()), format_rate(load.get_byte_rate()),
                       format_latency(load.median_latency), format_latency(load.p99_latency),
                       load.get_error_rate());
    }
    html_.add_markup("</table><div class=charts>");
    write_chart("Requests/s", [](const RequestLoad& load) { return load.get_request_rate(); });
    write_chart("p99 in ms", [](const RequestLoad& load) -> double {
      return load.p99_latency.value_or(0s) / 1.0ms;
    });
    html_.add_markup("</div></section>");
  }

  void write_chart(std::string_view title, double (*get_value)(const RequestLoad&)) {
    const std::vector<ClientLoad>& history = overview_.client_history;
    double max_value = 0;
    for (const ClientLoad& load : history) {
      max_value = std::max({max_value, get_value(load.reads), get_value(load.writes)});
    }
    html_.add_markup(
        "<div><small>{}, peak {:.0f}</small>"
        "<svg viewBox='0 -2 {} 104' preserveAspectRatio=none>",
        title, max_value, std::max<std::size_t>(history.size(), 2) - 1);
    for (const auto& [name, field] :
         {std::pair("reads", &ClientLoad::reads), {"writes", &ClientLoad::writes}}) {
      html_.add_markup("<polyline class={} points='", name);
      for (std::size_t index = 0; index < history.size(); ++index) {
        html_.add_markup("{},{:.0f} ", index,
                         100 - 100 * get_value(history[index].*field) / std::max(max_value, 1.0));
      }
      html_.add_markup("'/>");
    }
    html_.add_markup("</svg></div>");
  }

  void write_groups() {
    const struct {
      std::uint32_t min_count, max_count;
      std::string_view label, color_class;
    } rows[] = {{12, 12, "12", "ok"},
                {11, 11, "11", "warning"},
                {10, 10, "10, no write slack", "warning"},
                {8, 9, "8 or 9, writes at risk", "critical"},
                {0, 7, "under 8, reads at risk", "critical"}};
    begin_section("groups", "Placement groups", fmt::format("{} in total", status_.group_count));
    begin_table({"Available pieces", "Groups", ""});
    for (const auto& [min_count, max_count, label, color_class] : rows) {
      std::uint32_t count = 0;
      for (const auto& [piece_count, group_count] : status_.group_count_by_available_pieces) {
        if (piece_count >= min_count && piece_count <= max_count) count += group_count;
      }
      html_.add_markup("<tr><td class=nowrap>{}<td>{}<td class=wide>", label, count);
      write_bar(color_class, count, status_.group_count);
    }
    html_.add_markup("</table><p>{} to rebuild.</p></section>",
                     format_count(status_.rebuilding_slot_count, "slot"));
  }

  void write_rebalance() {
    const RebalanceStatus& rebalance = status_.rebalance;
    begin_section("rebalance", "Rebalance");
    write_bar(rebalance.state == RebalanceState::kRunning ? "draining" : "idle",
              rebalance.moved_bytes, rebalance.total_bytes);
    html_.add_markup("<p>{}</p><p class=warning><b>{}</b></p><h2>Capacity</h2>",
                     format_rebalance(rebalance), format_slowdown(status_));
    write_bar("idle", status_.raw_used_bytes, status_.raw_capacity_bytes);
    html_.add_markup("<p>{}</p></section>", format_capacity(status_));
  }

  void write_racks() {
    begin_section("racks", "Racks",
                  fmt::format("{} with {}", overview_.racks.size(),
                              format_count(status_.nodes.size(), "node")));
    for (std::uint8_t index = kNodeStateCount; index-- > 0;) {
      const NodeState state{index};
      html_.add_markup("<span class=legend><i class={0}>{1}</i>{2} {0}</span>",
                       get_node_state_name(state), kStateLetters[index],
                       std::ranges::count(status_.nodes, state, &NodeStatus::state));
    }
    html_.add_markup(
        "<span class=legend><i class='up needed'></i>up, but not safe to take down now</span><div "
        "class=racks>");
    std::map<std::string_view, std::vector<const NodeStatus*>> nodes_by_rack;
    for (const NodeStatus& node : status_.nodes) nodes_by_rack[node.rack].push_back(&node);
    for (const RackSafety& rack : overview_.racks) write_rack(rack, nodes_by_rack[rack.rack]);
    html_.add_markup("</div></section>");
  }

  void write_rack(const RackSafety& rack, const std::vector<const NodeStatus*>& nodes) {
    double used_bytes = 0;
    double capacity_bytes = 0;
    for (const NodeStatus* node : nodes) {
      used_bytes += node->used_bytes;
      capacity_bytes += node->capacity_bytes;
    }
    html_.add_markup("<div class=rack><strong>{}</strong> <small>{:.0f}% full</small><div>",
                     rack.rack, 100 * used_bytes / std::max(capacity_bytes, 1.0));
    for (const NodeStatus* node : nodes) {
      const bool is_needed =
          node->state == NodeState::kUp && !std::ranges::binary_search(rack.safe_nodes, node->name);
      html_.add_markup("<i class='{}{}' title='{}: {}, {} of {}'>{}</i>",
                       get_node_state_name(node->state), is_needed ? " needed" : "", node->name,
                       format_node_state(*node), format_size(node->used_bytes),
                       format_size(node->capacity_bytes),
                       kStateLetters.at(to_integer(node->state) % kNodeStateCount));
    }
    html_.add_markup("</div></div>");
  }

  template <class Predicate>
  void write_rack_list(std::string_view title, std::string_view color_class, Predicate predicate) {
    if (std::ranges::none_of(overview_.racks, predicate)) return;
    html_.add_markup("<p><small>{}</small><br>", title);
    for (const RackSafety& rack : overview_.racks | std::views::filter(predicate)) {
      html_.add_markup("<span class='chip {}' title='{}'>{}{}</span>", color_class,
                       format_names(rack.safe_nodes, 40), rack.rack,
                       rack.is_safe() ? "" : fmt::format(": {}", rack.safe_nodes.size()));
    }
    html_.add_markup("</p>");
  }

  void write_safety() {
    begin_section("safety", "Safe to take down now", "one rack at a time");
    write_rack_list("The whole rack, with a spare piece", "ok", [](const RackSafety& rack) {
      return rack.is_safe() && rack.leaves_spare_piece;
    });
    write_rack_list(
        "The whole rack, leaving no write slack", "warning",
        [](const RackSafety& rack) { return rack.is_safe() && !rack.leaves_spare_piece; });
    write_rack_list("This many nodes, but not the rack's monitor", "warning",
                    [](const RackSafety& rack) {
                      return !rack.is_leased && rack.has_enough_pieces && !rack.is_safe();
                    });
    write_rack_list(
        "Only this many nodes: the filled ones above", "idle",
        [](const RackSafety& rack) { return !rack.has_enough_pieces && !rack.safe_nodes.empty(); });
    std::vector<std::string> blocked_racks;
    for (const RackSafety& rack : overview_.racks) {
      if (!rack.is_leased && rack.safe_nodes.empty()) blocked_racks.push_back(rack.rack);
    }
    if (!blocked_racks.empty())
      html_.add_markup("<p><small>No node of</small><br>{}</p>", format_names(blocked_racks));
    html_.add_markup(
        "<p>Only a lease guarantees it: <code>dodeca maintenance request</code></p></section>");
  }

  // The leases of one request share a row.
  void write_leases() {
    using LeaseKey = std::tuple<WallTime, std::string_view, std::string_view, LeaseState>;
    std::map<LeaseKey, std::vector<const LeaseStatus*>> rows;
    for (const LeaseStatus& lease : overview_.leases) {
      rows[{lease.expiry_time, lease.rack, lease.reason, lease.state}].push_back(&lease);
    }
    begin_section("leases", "Leases");
    begin_table({"Nodes", "Reason", "Expires"});
    for (const auto& [key, leases] : rows | std::views::take(kMaxRowCount)) {
      const LeaseStatus& lease = *leases.front();
      html_.add_markup(
          "<tr><td class=text>{}<br><small>{} down</small><td class=text>{}<td class=nowrap>",
          leases.size() == 1 ? lease.node
                             : fmt::format("{} nodes of {}", leases.size(), lease.rack),
          std::ranges::count(leases, false, &LeaseStatus::is_up), lease.reason);
      write_lease_countdown(lease);
    }
    end_limited_table(rows.size(), "dodeca maintenance list");
  }

  void write_lease_countdown(const LeaseStatus& lease) {
    if (lease.state == LeaseState::kPending) return html_.add_markup("pending");
    const Duration remaining_duration = lease.expiry_time - status_.time;
    html_.add_markup("<b class={}>{}</b>", remaining_duration < 0s ? "critical" : "maintenance",
                     format_countdown(lease.expiry_time, status_.time));
    write_bar("maintenance", remaining_duration.count(), lease.duration.count());
    html_.add_markup("<small>no rebuild before {}</small>",
                     format_time_of_day(lease.rebuild_time, status_.time));
  }

  void write_abnormal_nodes() {
    std::vector<NodeStatus> nodes;
    std::ranges::copy_if(status_.nodes, std::back_inserter(nodes), [](const NodeStatus& node) {
      return node.state != NodeState::kUp && node.state != NodeState::kMaintenance;
    });
    std::ranges::sort(nodes, {},
                      [](const NodeStatus& node) { return std::tie(node.state, node.name); });
    begin_section("nodes", "Out, down, catching up or draining");
    begin_table({"Node", "State", "Next automatic action"});
    for (const NodeStatus& node : nodes | std::views::take(kMaxRowCount)) {
      html_.add_markup("<tr><td>{0}<td class='nowrap {1}'><b>{1}</b><td>", node.name,
                       get_node_state_name(node.state));
      if (node.transitions.empty()) continue;
      html_.add_markup("{} {}", node.transitions.front().description,
                       format_countdown(node.transitions.front().time, status_.time));
    }
    end_limited_table(nodes.size(), "dodeca status");
  }

  void write_events() {
    begin_section("events", "Latest events");
    begin_table({"UTC", "Event", "Who", "What", "Why"});
    for (const ClusterEvent& event : std::views::reverse(overview_.events)) {
      html_.add_markup(
          "<tr><td class=nowrap>{}<td>{}<td class=text>{}<td class=text>{}<td class=text>{}",
          format_time_of_day(event.time, status_.time), event.code, get_actor_name(event),
          format_event_subjects(event), event.origin.reason);
    }
    end_limited_table(overview_.events.size(), "dodeca events");
  }

  const ClusterOverview& overview_;
  const ClusterStatus& status_;
  HtmlWriter& html_;
};

}  // namespace

std::string render_dashboard(const Result<ClusterOverview>& overview,
                             std::string_view monitor_name) {
  HtmlWriter body;
  if (overview) {
    DashboardWriter(*overview, body).write_body();
  } else {
    body.add_markup(
        "<header><h1>Dodeca</h1><span id=health class='badge critical'>no leader</span></header>"
        "<section><p>Monitor {} reaches no leader: {}</p><p>Without a monitor majority, writes are "
        "refused. Try another monitor, and start those that are down.</p></section>",
        monitor_name, overview.error().message);
  }
  return fmt::format(
      "<!doctype html><html lang=en><meta charset=utf-8>"
      "<meta name=viewport content='width=device-width'><meta http-equiv=refresh content={}>"
      "<link rel=icon href='data:,'><title>Dodeca: {}</title><style>{}</style>{}</html>\n",
      kRefreshInterval / 1s, overview ? get_health_name(overview->status.health) : "no leader",
      kDashboardStyle, body.take_text());
}

}  // namespace dodeca
