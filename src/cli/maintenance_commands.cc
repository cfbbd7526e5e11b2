#include "cli/lease_request.h"
#include "cli/machine_selection.h"
#include "cli/roll/roll_presence.h"
#include "cluster/decision_timeout.h"
#include "command/admin_client.h"
#include "common/name_list.h"
#include "common/units.h"
#include "map/lease_owner.h"
#include "monitor/services/node_selector.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 250ms;

// Returns whether a selected `node` brings `other`, a node of its machine, into the selection.
using MachinePredicate = bool (*)(const NodeInfo& node, const NodeInfo& other);

// A node that is down may only be stalled, and return before its machine stops. A lease on one that
// is out would interrupt its rebuild.
bool stops_with_node(const NodeInfo& /*node*/, const NodeInfo& other) {
  return other.is_up || other.lease || other.membership != NodeMembership::kOut;
}

bool was_leased_with_node(const NodeInfo& node, const NodeInfo& other) {
  return node.lease && other.lease && !node.lease->covers_rack && !node.lease->is_process_only &&
         !other.lease->is_process_only && node.lease->holder == other.lease->holder &&
         node.lease->reason == other.lease->reason;
}

// A lease covers a monitor only through its rack or through a node on its machine.
Status check_monitors_are_covered(const ClusterMap& map, const HostSet& hosts,
                                  const MaintenanceScope& scope) {
  for (const MonitorInfo& monitor : map.header.monitors) {
    if (!hosts.contains(monitor.address.host) || scope.contains_monitor(monitor)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "host={} runs monitor={} and no node that can hold its lease; add --rack {}",
                      format_host(monitor.address), monitor.name, monitor.rack);
  }
  return {};
}

// A machine whose nodes are all out gets no lease, so other leases would count on their return.
Status check_hosts_are_covered(const ClusterMap& map, const HostSet& hosts,
                               const MaintenanceScope& scope) {
  for (const NodeId id : find_nodes_on_hosts(map, hosts)) {
    const NodeInfo& node = map.get_node(id);
    if (scope.hosts.contains(node.address.host) || scope.racks.contains(node.rack)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "host={} has no node that is in or leased; omit it, or start node={}",
                      format_host(node.address), node.name);
  }
  return {};
}

// Resolves the machines to their nodes.
// `selected_hosts`, unless it is null, gets the machines.
Result<NodeSelector> get_selector(AdminClient& client, const Arguments& arguments,
                                  MachinePredicate is_included, HostSet* selected_hosts = nullptr) {
  NodeSelector selector{arguments.get_list("node"), arguments.get_list("rack"),
                        arguments.is_specified("process-only")};
  if (selector.nodes.empty() && !selects_hosts(arguments)) {
    if (!selector.racks.empty()) return selector;
    return make_error(ErrorCode::kInvalidArgument, "--node, --host or --rack is required");
  }
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const Result<HostSet> hosts = resolve_hosts(**map, arguments);
  DODECA_RETURN_IF_ERROR(hosts);
  const Result<NodeSet> named_nodes = resolve_node_selector(**map, {selector.nodes});
  DODECA_RETURN_IF_ERROR(named_nodes);
  NodeSet nodes = find_nodes_on_hosts(**map, *hosts);
  std::erase_if(nodes, [&](NodeId id) { return !stops_with_node({}, (*map)->get_node(id)); });
  for (const NodeId id : *named_nodes) {
    nodes.insert(id);
    if (selector.is_process_only) continue;
    for (const NodeId other : add_colocated_nodes(**map, {id})) {
      if (is_included((*map)->get_node(id), (*map)->get_node(other))) nodes.insert(other);
    }
  }
  if (is_included == stops_with_node) {
    const MaintenanceScope scope{{selector.racks.begin(), selector.racks.end()},
                                 get_hosts(**map, nodes)};
    DODECA_RETURN_IF_ERROR(check_monitors_are_covered(**map, *hosts, scope));
    DODECA_RETURN_IF_ERROR(check_hosts_are_covered(**map, *hosts, scope));
  }
  if (selected_hosts != nullptr) {
    *selected_hosts = *hosts;
    if (!selector.is_process_only) selected_hosts->merge(get_hosts(**map, nodes));
  }
  selector.nodes = get_node_names(**map, nodes);
  if (!selector.nodes.empty() || !selector.racks.empty()) return selector;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the selected machines have no node that is in or leased");
}

// Returns the flags that repeat a check or a request for `selector`.
std::string format_lease_flags(const NodeSelector& selector, const Arguments& arguments) {
  return fmt::format("{} --duration {}{}{}", format_selector(selector),
                     format_duration(arguments.get_duration("duration")),
                     arguments.is_specified("min-pieces")
                         ? " --min-pieces " + arguments.get_text("min-pieces")
                         : "",
                     arguments.is_specified("ignore-lost-objects") ? " --ignore-lost-objects" : "");
}

std::string get_lease_state_name(const LeaseStatus& lease) {
  return lease.state == LeaseState::kGranted ? "granted" : "pending";
}

Json convert_lease(const LeaseStatus& lease) {
  const bool is_granted = lease.state == LeaseState::kGranted;
  return {{"node", lease.node},
          {"rack", lease.rack},
          {"state", get_lease_state_name(lease)},
          {"reason", lease.reason},
          {"holder", lease.holder},
          {"covers_rack", lease.covers_rack},
          {"process_only", lease.is_process_only},
          {"up", lease.is_up},
          {"overrun", lease.is_overrun},
          {"duration_seconds", convert_to_seconds(lease.duration)},
          {"expiry_time", is_granted ? Json(format_timestamp(lease.expiry_time)) : Json()},
          {"rebuild_time", is_granted ? Json(format_timestamp(lease.rebuild_time)) : Json()}};
}

void add_lease_table(Report& report, const std::vector<LeaseStatus>& leases) {
  const WallTime now = std::chrono::system_clock::now();
  TableRows rows;
  for (const LeaseStatus& lease : leases) {
    const bool is_granted = lease.state == LeaseState::kGranted;
    rows.push_back({lease.node, lease.is_overrun ? "overrun" : get_lease_state_name(lease),
                    lease.is_up ? "up" : "down",
                    is_granted ? format_time_of_day(lease.expiry_time, now) : "-",
                    is_granted ? format_time_of_day(lease.rebuild_time, now) : "-",
                    lease.holder.empty() ? "-" : lease.holder, lease.reason});
  }
  report.add_table(
      {"NODE", "LEASE", "STATE", "EXPIRES (UTC)", "NO REBUILD BEFORE", "HOLDER", "REASON"},
      std::move(rows));
}

// `decision_key` is "safe" or "granted". The caller adds the text of a success.
Report make_decision_report(const MaintenanceResponse& response, const char* decision_key,
                            const NodeSelector& selector, const Arguments& arguments) {
  Report report{.json = {{decision_key, !response.refusal},
                         {"epoch", response.epoch},
                         {"nodes", response.nodes},
                         {"affected_group_count", response.affected_group_count},
                         {"min_available_pieces", response.min_available_pieces},
                         {"already_granted", response.was_already_granted},
                         {"warnings", response.warnings},
                         {"leases", convert_list_to_json(response.leases, convert_lease)},
                         {"refusal", nullptr}}};
  if (!response.refusal) return report;
  add_refusal(report, *response.refusal, response.epoch);
  report.add_line("");
  if (std::ranges::any_of(response.leases, &LeaseStatus::is_up)) {
    report.add_line("The existing leases remain, but do not stop the selected nodes now.");
  }
  report.add_line("To evaluate it again, run: dodeca maintenance check {}",
                  format_lease_flags(selector, arguments));
  if (const auto& safe_nodes = response.refusal->safe_nodes; !safe_nodes.empty()) {
    report.add_line(
        "{} of the {} selected nodes can get a lease now: dodeca maintenance request {}",
        safe_nodes.size(), response.nodes.size(),
        format_lease_flags({safe_nodes, {}, selector.is_process_only}, arguments));
  }
  return report;
}

void add_decision(Report& report, std::string_view decision, const MaintenanceResponse& response) {
  report.add_line("{} at map version {}: {}, {} affected, at least {} of 12 pieces stay available.",
                  decision, response.epoch, format_count(response.nodes.size(), "node"),
                  format_count(response.affected_group_count, "placement group"),
                  response.min_available_pieces);
  for (const std::string& warning : response.warnings) report.add_line("Warning: {}", warning);
}

// Adds the nodes of `hosts` that have returned from out to `selector`. Returns whether any has.
Result<bool> add_returned_nodes(AdminClient& client, const HostSet& hosts, NodeSelector& selector) {
  if (hosts.empty()) return false;
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::size_t previous_count = selector.nodes.size();
  for (const NodeId id : find_nodes_on_hosts(**map, hosts)) {
    const NodeInfo& node = (*map)->get_node(id);
    if (stops_with_node({}, node) && std::ranges::count(selector.nodes, node.name) == 0)
      selector.nodes.push_back(node.name);
  }
  return selector.nodes.size() > previous_count;
}

Result<Report> run_check(AdminClient& client, const Arguments& arguments) {
  HostSet hosts;
  Result<NodeSelector> selector = get_selector(client, arguments, stops_with_node, &hosts);
  DODECA_RETURN_IF_ERROR(selector);
  CheckMaintenanceRequest request{
      *selector, arguments.get_duration("duration"), arguments.get_count("min-pieces"),
      get_lease_owner(client.get_origin().actor, arguments.get_text("reason")),
      arguments.is_specified("ignore-lost-objects")};
  const TimePoint retry_deadline =
      client.get_runtime().get_time() + get_decision_timeout(client.get_remaining_duration());
  Result<MaintenanceResponse> response = client.call_leader(request);
  while (response && arguments.is_specified("wait")) {
    if (response->refusal) {
      if (client.get_runtime().get_time() + kCheckInterval >= retry_deadline) break;
      client.run_task(client.get_runtime().sleep_for(kCheckInterval));
    } else {
      const Result<bool> has_added_nodes = add_returned_nodes(client, hosts, *selector);
      DODECA_RETURN_IF_ERROR(has_added_nodes);
      if (!*has_added_nodes) break;
      request.selector = *selector;
    }
    response = client.call_leader(request);
  }
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_decision_report(*response, "safe", *selector, arguments);
  if (response->refusal) return report;
  add_decision(report, "Safe", *response);
  report.add_line("No lease was taken. To take it, run: dodeca maintenance request {}",
                  format_lease_flags(*selector, arguments));
  return report;
}

Result<MaintenanceResponse> send_lease_request(AdminClient& client, const Arguments& arguments,
                                               const NodeSelector& selector) {
  // Finds the leader first, so that the search does not count as the leader's time to decide.
  DODECA_RETURN_IF_ERROR(client.call_leader(GetEpochRequest{}));
  const RequestMaintenanceRequest request{
      .selector = selector,
      .duration = arguments.get_duration("duration"),
      .reason = arguments.get_text("reason"),
      .should_wait = arguments.is_specified("wait"),
      .timeout = get_decision_timeout(client.get_remaining_duration()),
      .origin = client.get_origin(),
      .min_piece_count = arguments.get_count("min-pieces"),
      .ignores_lost_objects = arguments.is_specified("ignore-lost-objects")};
  Result<MaintenanceResponse> response =
      client.run_task(request_leases(client.get_connection(), request, client.get_deadline()));
  if (!response && (response.error().code == ErrorCode::kTimeout ||
                    response.error().code == ErrorCode::kNoMajority)) {
    return make_error(response.error().code,
                      "{}\nThe outcome is unknown. Stop no node until a repeated request succeeds.",
                      response.error().message);
  }
  return response;
}

Result<Report> run_request(AdminClient& client, const Arguments& arguments) {
  HostSet hosts;
  Result<NodeSelector> selector = get_selector(client, arguments, stops_with_node, &hosts);
  DODECA_RETURN_IF_ERROR(selector);
  Result<MaintenanceResponse> response = send_lease_request(client, arguments, *selector);
  // A node of a selected machine can have returned from out while the request waited.
  std::optional<NodeSelector> leased_selector;
  while (response && !response->refusal) {
    leased_selector = *selector;
    const Result<bool> has_added_nodes = add_returned_nodes(client, hosts, *selector);
    DODECA_RETURN_IF_ERROR(has_added_nodes);
    if (!*has_added_nodes) break;
    response = send_lease_request(client, arguments, *selector);
  }
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_decision_report(*response, "granted", *selector, arguments);
  if (response->refusal && leased_selector) {
    report.add_line(
        "Stop no machine. A node has returned since a part was leased. To end that lease, run: "
        "dodeca maintenance release {}",
        format_selector(*leased_selector));
  }
  if (response->refusal) return report;
  add_decision(report, response->was_already_granted ? "Already granted" : "Granted", *response);
  report.add_line("When the work is done, run: dodeca maintenance release {}",
                  format_selector(*selector));
  add_lease_table(report, response->leases);
  return report;
}

Report make_lease_list_report(const LeaseListResponse& response) {
  return {.json = {{"epoch", response.epoch},
                   {"leases", convert_list_to_json(response.leases, convert_lease)}}};
}

void add_monitor_reservation(Report& report, const LeaseListResponse& response) {
  report.json["monitor_reservation"] = convert_to_json(response.monitor_reservation);
  if (!response.monitor_reservation) return;
  report.add_line("Reserved: {}.", format_reservation(*response.monitor_reservation,
                                                      std::chrono::system_clock::now()));
}

// Extends the leases of `names`, if there are any, and adds them to `extended`.
Status extend_named_leases(AdminClient& client, std::vector<std::string> names, Duration duration,
                           LeaseListResponse& extended) {
  if (names.empty()) return {};
  const auto response = client.call_leader(ExtendMaintenanceRequest{{std::move(names)}, duration});
  DODECA_RETURN_IF_ERROR(response);
  extended.epoch = response->epoch;
  std::ranges::copy(response->leases, std::back_inserter(extended.leases));
  std::ranges::sort(extended.leases, {}, &LeaseStatus::node);
  return {};
}

Result<Report> run_extend(AdminClient& client, const Arguments& arguments) {
  const Result<NodeSelector> selector = get_selector(client, arguments, was_leased_with_node);
  DODECA_RETURN_IF_ERROR(selector);
  const Duration duration = arguments.get_duration("duration");
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const Result<NodeSet> nodes = resolve_node_selector(**map, *selector);
  DODECA_RETURN_IF_ERROR(nodes);
  std::vector<std::string> stopped_nodes;
  std::vector<std::string> running_nodes;
  for (const NodeId id : *nodes) {
    const NodeInfo& node = (*map)->get_node(id);
    DODECA_RETURN_IF_ERROR(check_granted_lease(node));
    (node.is_up ? running_nodes : stopped_nodes).push_back(node.name);
  }
  // The lease of a stopped node holds back a rebuild, so it does not depend on the check.
  LeaseListResponse extended{(*map)->epoch};
  DODECA_RETURN_IF_ERROR(extend_named_leases(client, stopped_nodes, duration, extended));
  const auto check = client.call_leader(CheckMaintenanceRequest{
      .selector = *selector, .duration = duration, .ignores_lost_objects = true});
  DODECA_RETURN_IF_ERROR(check);
  std::vector<std::string> refused_nodes;
  for (const LeaseStatus& lease : check->leases) {
    if (check->refusal && lease.is_up && std::erase(running_nodes, lease.node) > 0)
      refused_nodes.push_back(lease.node);
  }
  DODECA_RETURN_IF_ERROR(extend_named_leases(client, running_nodes, duration, extended));
  Report report = make_lease_list_report(extended);
  report.add_line("Extended {}.", format_count(extended.leases.size(), "lease"));
  report.json["safe"] = !check->refusal;
  if (!refused_nodes.empty()) {
    // The text of a refusal would say that nothing was changed.
    const std::string text = report.text;
    add_refusal(report, *check->refusal, check->epoch);
    report.text = text;
    report.add_line("Refused ({}) for the nodes that still run: {}. {}", check->refusal->code,
                    format_names(refused_nodes), check->refusal->message);
    report.add_line("Do not stop them. For the blocking nodes, run: dodeca maintenance check {}",
                    format_selector(*selector));
  } else if (check->refusal) {
    report.add_line("Warning: stop no further process under this lease. {}",
                    check->refusal->message);
  }
  add_lease_table(report, extended.leases);
  return report;
}

// Returns the caller, its rolls that no longer run, and the unknown owner.
Result<std::set<std::string>> list_releasable_owners(const ClusterMap& map,
                                                     const std::string& actor) {
  const std::string holder = get_lease_holder(actor);
  std::set<std::string> owners = {holder, ""};
  for (const NodeInfo& node : map.nodes) {
    if (!node.lease || (node.lease->holder != holder && !node.lease->holder.empty())) continue;
    const std::string owner = get_lease_owner(*node.lease);
    if (owners.contains(owner)) continue;
    const Result<bool> is_running = is_roll_running(owner);
    DODECA_RETURN_IF_ERROR(is_running);
    if (!*is_running) owners.insert(owner);
  }
  return owners;
}

// Limits `request` to the caller's leases. Returns a description of the selected leases that
// remain.
Result<std::optional<Refusal>> exclude_foreign_leases(AdminClient& client,
                                                      ReleaseMaintenanceRequest& request) {
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const auto owners = list_releasable_owners(**map, client.get_origin().actor);
  DODECA_RETURN_IF_ERROR(owners);
  request.lease_owners = *owners;
  const Result<NodeSet> nodes = resolve_node_selector(**map, request.selector);
  DODECA_RETURN_IF_ERROR(nodes);
  request.selector = {};
  Refusal refusal{"LEASE_HELD", "The leases belong to another holder or to a running roll."};
  for (const NodeId id : *nodes) {
    const NodeInfo& node = (*map)->get_node(id);
    if (!node.lease || owners->contains(get_lease_owner(*node.lease))) {
      request.selector.nodes.push_back(node.name);
      continue;
    }
    refusal.blockers.push_back({.name = node.name,
                                .state = "maintenance",
                                .action = fmt::format("if the work of {} is over, pass --force",
                                                      get_lease_owner(*node.lease)),
                                .lease_reason = node.lease->reason});
  }
  return refusal.blockers.empty() ? std::nullopt : std::optional(refusal);
}

Result<Report> run_release(AdminClient& client, const Arguments& arguments) {
  const Result<NodeSelector> selector = get_selector(client, arguments, was_leased_with_node);
  DODECA_RETURN_IF_ERROR(selector);
  ReleaseMaintenanceRequest request{*selector};
  Result<std::optional<Refusal>> refusal = std::nullopt;
  if (!arguments.is_specified("force")) refusal = exclude_foreign_leases(client, request);
  DODECA_RETURN_IF_ERROR(refusal);
  Result<LeaseListResponse> response = LeaseListResponse{client.get_connection().get_map()->epoch};
  if (!*refusal || !request.selector.nodes.empty()) response = client.call_leader(request);
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_lease_list_report(*response);
  std::vector<std::string> kept_nodes;
  for (const Blocker& blocker : refusal->value_or(Refusal{}).blockers)
    kept_nodes.push_back(blocker.name);
  report.json["kept_nodes"] = kept_nodes;
  report.json["refusal"] = nullptr;
  if (*refusal && response->leases.empty()) {
    add_refusal(report, **refusal, response->epoch);
    return report;
  }
  report.add_line("Released {}.", format_count(response->leases.size(), "lease"));
  if (*refusal) {
    report.add_line("Still leased by another holder or a running roll: {}.",
                    format_names(kept_nodes));
  }
  add_monitor_reservation(report, *response);
  std::vector<std::string> down_nodes;
  for (const LeaseStatus& lease : response->leases) {
    if (!lease.is_up) down_nodes.push_back(lease.node);
  }
  if (!down_nodes.empty()) {
    report.add_line("Warning: still down, and now without a lease: {}.", format_names(down_nodes));
  }
  return report;
}

Result<Report> run_list(AdminClient& client, const Arguments& /*arguments*/) {
  const auto response = client.call_leader(ListMaintenanceRequest{});
  DODECA_RETURN_IF_ERROR(response);
  Report report = make_lease_list_report(*response);
  if (response->leases.empty()) report.add_line("No node has a lease.");
  add_monitor_reservation(report, *response);
  add_lease_table(report, response->leases);
  report.json["queue"] = Json::array();
  TableRows rows;
  for (const auto& [nodes, reason, arrival_time, holder] : response->queue) {
    report.json["queue"].push_back({{"nodes", nodes},
                                    {"reason", reason},
                                    {"holder", holder},
                                    {"arrival_time", format_timestamp(arrival_time)}});
    rows.push_back({format_names(nodes, 3),
                    format_time_of_day(arrival_time, std::chrono::system_clock::now()), holder,
                    reason});
  }
  report.add_table({"QUEUED REQUEST", "SINCE (UTC)", "HOLDER", "REASON"}, std::move(rows));
  return report;
}

}  // namespace

Commands make_maintenance_commands() {
  const auto add_selectors = [](const std::vector<Parameter>& other_parameters) {
    std::vector<Parameter> parameters = {
        {"node", ValueType::kName, "A storage node, with its machine", Occurrence::kRepeated},
        {"rack", ValueType::kName, "A rack's storage nodes and monitors", Occurrence::kRepeated}};
    std::ranges::copy(make_machine_parameters(), std::back_inserter(parameters));
    std::ranges::copy(other_parameters, std::back_inserter(parameters));
    return parameters;
  };
  const Parameter duration{"duration", ValueType::kDuration, "Length of the lease, from now",
                           Occurrence::kRequired};
  const Parameter optional_duration{duration.name, duration.type, duration.description,
                                    Occurrence::kOptional, "1h"};
  const Parameter reason{"reason", ValueType::kText, "Shown to other operators"};
  const Parameter wait{"wait", ValueType::kFlag, "Wait until it is safe, for at most --timeout"};
  const Parameter min_pieces = make_min_pieces_parameter(kWriteQuorum);
  return {
      make_admin_command("maintenance check", "Evaluate a lease without taking it",
                         "--rack r03 --duration 2h",
                         add_selectors({optional_duration, reason, wait, min_pieces,
                                        make_ignore_lost_objects_parameter()}),
                         run_check),
      make_admin_command(
          "maintenance request", "Take a lease; exit status 0 permits the stop",
          "--rack r03 --duration 2h --reason 'kernel update'",
          add_selectors({duration, reason, wait, min_pieces, make_ignore_lost_objects_parameter()}),
          run_request),
      make_admin_command("maintenance extend", "Extend leases", "--rack r03 --duration 1h",
                         add_selectors({duration}), run_extend),
      make_admin_command(
          "maintenance release", "End leases", "--rack r03",
          add_selectors({{"force", ValueType::kFlag,
                          "Also end the leases of other holders and of running rolls"}}),
          run_release),
      make_admin_command("maintenance list", "List the leases", "", {}, run_list),
  };
}

}  // namespace dodeca
