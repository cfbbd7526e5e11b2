#include "daemon/monitoring/dashboard.h"

#include <ranges>

#include "common/units.h"
#include "daemon/monitoring/dashboard_script.h"
#include "daemon/monitoring/dashboard_style.h"
#include "daemon/monitoring/html_writer.h"
#include "report/admin_reports.h"
#include "report/node_list_report.h"
#include "report/status_json.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxRowCount = 10;
// By NodeState. The letters keep the states distinct without color.
constexpr std::array<std::string_view, kNodeStateCount> kStateLetters = {"M", "O", "D",
                                                                         "C", "R", ""};

std::string format_countdown(WallTime time, WallTime now) {
  const auto seconds = std::chrono::round<std::chrono::seconds>(time - now);
  return seconds < 0s ? format_duration(-seconds) + " ago" : "in " + format_duration(seconds);
}

bool is_abnormal(const NodeStatus& node) {
  if (node.state == NodeState::kMaintenance) return !node.is_up || node.is_catching_up;
  return node.state != NodeState::kUp || node.is_unreachable;
}

// Clients have no more use of an unreachable node than of one that is down.
NodeState get_displayed_state(const NodeStatus& node) {
  return node.is_unreachable ? NodeState::kDown : node.state;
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
    html_.add_markup("<div class=row>");
    if (overview_.usage) {
      write_usage("bucket", "Bucket", overview_.usage->buckets);
      write_usage("user", "User", overview_.usage->users);
    } else {
      begin_section("buckets", "Largest buckets");
      html_.add_markup(
          "<p class=warning>The usage is unknown. For the cause, run: <code>dodeca bucket "
          "list</code></p></section>");
    }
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

  // A table that shows each row as a block on a narrow screen. Fill it with add_cell.
  void begin_records(std::initializer_list<std::string_view> headings) {
    headings_ = headings;
    cell_index_ = 0;
    html_.add_markup("<table class=records><tr>");
    for (const std::string_view heading : headings) html_.add_markup("<th>{}", heading);
  }

  // Begins the next cell, and a row if the last one is complete.
  void add_cell(std::string_view css_class, std::string_view text = "") {
    const std::size_t column = cell_index_++ % headings_.size();
    if (column == 0) html_.add_markup("<tr>");
    html_.add_markup("<td class='{}' data-label='{}'>{}", css_class, headings_[column], text);
  }

  void add_colored_cell(std::string_view color_class, std::string_view text) {
    add_cell(color_class);
    html_.add_markup("<b>{}</b>", text);
  }

  // Ends a table of up to kMaxRowCount of `row_count` rows.
  void end_limited_table(std::size_t row_count, std::string_view command) {
    html_.add_markup("</table>");
    if (row_count == 0) html_.add_markup("<p>None.</p>");
    if (row_count > kMaxRowCount) {
      html_.add_markup("<p>{} more: <code>{}</code></p>", row_count - kMaxRowCount, command);
    }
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
      const bool is_reserved =
          status_.monitor_reservation && status_.monitor_reservation->monitor == monitor.name;
      html_.add_markup("<span class='chip {}'>{}{}{}</span>", monitor.is_in_quorum ? "up" : "down",
                       monitor.name, note, is_reserved ? " reserved" : "");
    }
    html_.add_markup(" map version {} at {} UTC</small></header>", status_.epoch,
                     format_time_of_day(status_.time, status_.time));
  }

  // The section always exists, so that an update moves no other one.
  void write_health_checks() {
    html_.add_markup("<section id=checks{}>", status_.health_checks.empty() ? " hidden" : "");
    begin_records({"Code", "Cause", "Remedy", "Next automatic action"});
    for (const HealthCheck& check : status_.health_checks) {
      add_colored_cell(get_health_name(check.severity), check.code);
      add_cell("text", check.message);
      add_cell("", check.remedy);
      add_cell("text", format_next_action(check, status_.time));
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
    // total_bytes is only an estimate.
    const bool has_finished = rebalance.state == RebalanceState::kIdle && !rebalance.was_cancelled;
    write_bar(rebalance.state == RebalanceState::kRunning ? "draining" : "idle",
              has_finished ? rebalance.total_bytes : rebalance.moved_bytes, rebalance.total_bytes);
    html_.add_markup("<p>{}</p><p class=warning><b>{}</b></p><h2>Capacity</h2>",
                     format_rebalance(rebalance), format_slowdown(status_));
    const UsableCapacity usable = get_usable_capacity(status_);
    write_bar("idle", usable.used_bytes, usable.capacity_bytes);
    html_.add_markup("<p>{}</p>", format_capacity(status_));
    if (const std::string text = format_empty_nodes(status_); !text.empty()) {
      html_.add_markup("<p class=warning><b>Empty: {}</b></p>", text);
    }
    html_.add_markup("</section>");
  }

  void write_racks() {
    begin_section("racks", "Racks",
                  fmt::format("{} with {}; open one for its nodes", overview_.racks.size(),
                              format_count(status_.nodes.size(), "node")));
    for (std::uint8_t index = kNodeStateCount; index-- > 0;) {
      const NodeState state{index};
      // As in the CLI, a leased node also counts as down or as catching up.
      const auto count = std::ranges::count_if(status_.nodes, [&](const NodeStatus& node) {
        if (state == NodeState::kDown)
          return node.is_unreachable || (!node.is_up && node.state != NodeState::kOut);
        return state == NodeState::kCatchingUp ? node.is_catching_up
                                               : get_displayed_state(node) == state;
      });
      html_.add_markup("<span class=legend><i class={0}>{1}</i>{2} {0}</span>",
                       get_node_state_name(state), kStateLetters[index], count);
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
    double live_bytes = 0;
    double capacity_bytes = 0;
    for (const NodeStatus* node : nodes) {
      live_bytes += node->used_bytes - node->reclaimable_bytes;
      capacity_bytes += node->capacity_bytes;
    }
    const bool is_empty =
        std::ranges::all_of(nodes, [](const auto* node) { return node->slot_count == 0; });
    html_.add_markup(
        "<details class=rack id='rack-{0}'><summary><strong>{0}</strong> <small>{1}</small>"
        "<span class=cells aria-hidden=true>",
        rack.rack,
        is_empty ? "no slots"
                 : fmt::format("{:.0f}% full", 100 * live_bytes / std::max(capacity_bytes, 1.0)));
    for (const NodeStatus* node : nodes) {
      const NodeState state = get_displayed_state(*node);
      std::string_view variant;
      if (node->state == NodeState::kMaintenance && is_abnormal(*node)) {
        variant = node->is_up ? "behind" : "absent";
      } else if (state == NodeState::kUp &&
                 !std::ranges::binary_search(rack.safe_nodes, node->name)) {
        variant = "needed";
      }
      html_.add_markup("<i class='{} {}' title='{}'>{}</i>", get_node_state_name(state), variant,
                       node->name, kStateLetters.at(to_integer(state) % kNodeStateCount));
    }
    html_.add_markup("</span></summary>");
    begin_table({"Node", "State", "Live bytes"});
    for (const NodeStatus* node : nodes) {
      html_.add_markup("<tr><td>{}<td class={}><b>{}</b><td>{}", node->name,
                       get_node_state_name(get_displayed_state(*node)), format_node_state(*node),
                       format_node_usage(*node));
    }
    html_.add_markup("</table></details>");
  }

  template <class Predicate>
  void write_rack_list(std::string_view title, std::string_view color_class, Predicate predicate) {
    if (std::ranges::none_of(overview_.racks, predicate)) return;
    html_.add_markup("<p><small>{}</small><br>", title);
    for (const RackSafety& rack : overview_.racks | std::views::filter(predicate)) {
      html_.add_markup("<span class='chip {}'>{}</span> ", color_class, rack.rack);
    }
    html_.add_markup("</p>");
  }

  // The answer of `maintenance check`.
  void write_refusal(const RackSafety& rack) {
    html_.add_markup("<details id='refusal-{0}'><summary>{0}</summary>", rack.rack);
    const Refusal refusal = rack.refusal.value_or(Refusal{});
    html_.add_markup("<p>{}</p>", refusal.message);
    begin_records({"Blocker", "State", "Action"});
    for (const Blocker& blocker : refusal.blockers | std::views::take(kMaxRowCount)) {
      add_cell("", blocker.name);
      add_cell("", blocker.state);
      add_cell("text", format_action(blocker));
    }
    end_limited_table(refusal.blockers.size(), "dodeca maintenance check --rack " + rack.rack);
    if (!rack.safe_nodes.empty()) {
      html_.add_markup("<p>Safe by name: {}</p>",
                       format_names(rack.safe_nodes, rack.safe_nodes.size()));
    }
    html_.add_markup("</details>");
  }

  void write_safety() {
    begin_section("safety", "Safe to take down now", "one rack at a time");
    html_.add_markup("<div>");
    write_rack_list("Safe, with a spare piece", "ok", [](const RackSafety& rack) {
      return rack.is_safe() && rack.leaves_spare_piece;
    });
    write_rack_list("Safe, leaving no write slack", "warning", [](const RackSafety& rack) {
      return rack.is_safe() && !rack.leaves_spare_piece;
    });
    write_rack_list("Leased", "maintenance", [](const RackSafety& rack) { return rack.is_leased; });
    if (std::ranges::none_of(overview_.racks, &RackSafety::is_safe)) {
      html_.add_markup("<p class=critical><b>No further rack is safe.</b></p>");
    }
    html_.add_markup("</div>");
    std::map<std::string, std::vector<const RackSafety*>> racks_by_code;
    for (const RackSafety& rack : overview_.racks) {
      if (!rack.is_leased && !rack.is_safe()) {
        racks_by_code[rack.refusal ? rack.refusal->code : "unknown"].push_back(&rack);
      }
    }
    for (const auto& [code, racks] : racks_by_code) {
      const Refusal example = racks.front()->refusal.value_or(Refusal{});
      html_.add_markup(
          "<div id='unsafe-{0}'><p class=critical><b>Not safe ({0})</b><br>For {1}: {2} {3}</p>"
          "<div class=refusals>",
          code, racks.front()->rack, example.message,
          example.blockers.empty() ? "" : format_blockers(example));
      for (const RackSafety* rack : racks) write_refusal(*rack);
      html_.add_markup("</div></div>");
    }
    html_.add_markup(
        "<p>Only a lease guarantees it: <code>dodeca maintenance request</code></p></section>");
  }

  // The leases of one request in one rack share a row.
  void write_leases() {
    using LeaseKey = std::tuple<WallTime, std::string_view, std::string_view, std::string_view,
                                LeaseState, bool>;
    std::map<LeaseKey, std::vector<const LeaseStatus*>> rows;
    for (const LeaseStatus& lease : overview_.leases) {
      rows[{lease.expiry_time, lease.rack, lease.holder, lease.reason, lease.state,
            lease.covers_rack}]
          .push_back(&lease);
    }
    begin_section("leases", "Leases");
    begin_records({"Lease", "Holder", "Reason", "Expires"});
    for (const auto& [key, leases] : rows | std::views::take(kMaxRowCount)) {
      const LeaseStatus& lease = *leases.front();
      std::vector<std::string> names(leases.size());
      std::ranges::transform(leases, names.begin(), &LeaseStatus::node);
      add_cell("", lease.covers_rack ? "rack " + lease.rack : format_names(names, 4));
      html_.add_markup("<br><small>{} of {} down</small>",
                       std::ranges::count(leases, false, &LeaseStatus::is_up), leases.size());
      add_cell("short", lease.holder);
      add_cell("short", lease.reason);
      add_cell("");
      write_lease_countdown(lease);
    }
    end_limited_table(rows.size(), "dodeca maintenance list");
    if (!overview_.queue.empty()) write_queue();
    html_.add_markup("</section>");
  }

  void write_queue() {
    begin_records({"Queued request", "Holder", "Reason", "Since (UTC)"});
    for (const QueuedRequestStatus& request : overview_.queue | std::views::take(kMaxRowCount)) {
      add_cell("", format_names(request.nodes, 3));
      add_cell("short", request.holder);
      add_cell("short", request.reason);
      add_cell("nowrap", format_time_of_day(request.arrival_time, status_.time));
    }
    end_limited_table(overview_.queue.size(), "dodeca maintenance list");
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
    std::ranges::copy_if(status_.nodes, std::back_inserter(nodes), is_abnormal);
    // Failures precede planned work.
    std::ranges::sort(nodes, {}, [](const NodeStatus& node) {
      return std::tuple(node.state == NodeState::kMaintenance, node.state,
                        std::string_view(node.name));
    });
    begin_section("nodes", "Out, down, catching up or draining");
    begin_records({"Node", "State", "Next automatic action"});
    for (const NodeStatus& node : nodes | std::views::take(kMaxRowCount)) {
      add_cell("", node.name);
      add_colored_cell(get_node_state_name(get_displayed_state(node)), format_node_state(node));
      add_cell("");
      if (node.transitions.empty()) continue;
      html_.add_markup("{} {}", node.transitions.front().description,
                       format_countdown(node.transitions.front().time, status_.time));
    }
    end_limited_table(nodes.size(), "dodeca status");
    html_.add_markup("</section>");
  }

  // Those at their quota come first.
  void write_usage(std::string_view kind, std::string_view heading,
                   const std::map<std::string, BucketUsage>& usages) {
    std::vector<std::tuple<bool, std::string_view, BucketUsage>> rows;
    rows.reserve(usages.size());
    for (const auto& [name, usage] : usages)
      rows.emplace_back(overview_.exhausted_quotas.contains(fmt::format("{} {}", kind, name)), name,
                        usage);
    std::ranges::sort(rows, {}, [](const auto& row) {
      const auto& [is_exhausted, name, usage] = row;
      return std::tuple(!is_exhausted, ~usage.size_bytes, name);
    });
    begin_section(fmt::format("{}s", kind), fmt::format("Largest {}s", kind));
    begin_records({heading, "Size", "Objects"});
    for (const auto& [is_exhausted, name, usage] : rows | std::views::take(kMaxRowCount)) {
      add_cell("text", name);
      if (is_exhausted) html_.add_markup(" <b class=critical>at its quota</b>");
      add_cell("nowrap", format_size(usage.size_bytes));
      add_cell("nowrap", std::to_string(usage.object_count));
    }
    end_limited_table(rows.size(), fmt::format("dodeca {} list", kind));
    html_.add_markup("</section>");
  }

  void write_events() {
    begin_section("events", "Latest events");
    begin_records({"UTC", "Event", "Who", "What", "Why"});
    for (const ClusterEvent& event : std::views::reverse(overview_.events)) {
      add_cell("nowrap", format_time_of_day(event.time, status_.time));
      add_cell("", event.code);
      add_cell("text", get_actor_name(event));
      add_cell("text", format_event_subjects(event));
      add_cell("text", event.origin.reason);
    }
    end_limited_table(overview_.events.size(), "dodeca events");
    html_.add_markup("</section>");
  }

  const ClusterOverview& overview_;
  const ClusterStatus& status_;
  HtmlWriter& html_;
  std::vector<std::string_view> headings_;  // Of the last begin_records.
  std::size_t cell_index_ = 0;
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
      "<meta name=viewport content='width=device-width'>"
      "<noscript><meta http-equiv=refresh content=5></noscript>"
      "<link rel=icon href='data:,'><title>Dodeca: {}</title><style>{}</style>"
      "<p id=stale role=alert hidden>This page is stale: monitor {} <span id=silent>has sent no "
      "update for <span id=age aria-live=off></span> s. Try another monitor.</span>"
      "<span id=refused>refuses the viewer token. Reload the page, and enter the output of: "
      "dodeca viewer-token</span></p>"
      "<main>{}</main><script>{}</script></html>\n",
      overview ? get_health_name(overview->status.health) : "no leader", kDashboardStyle,
      escape_html(monitor_name), body.take_text(), kDashboardScript);
}

}  // namespace dodeca
