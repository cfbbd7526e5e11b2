#include "cli/rebalance_progress.h"
#include "cli/removal_history.h"
#include "command/admin_client.h"
#include "map/admission.h"
#include "map/id_ranges.h"
#include "map/role_index.h"
#include "monitor/services/node_selector.h"
#include "report/admin_reports.h"
#include "report/node_list_report.h"

namespace dodeca {
namespace {

Failure make_unknown_rack_error(const std::string& rack) {
  return make_error(ErrorCode::kNotFound, "rack=\"{}\" has no node", rack);
}

Status check_selection(AdminClient& client, const Arguments& arguments) {
  if (arguments.is_specified("name") == arguments.is_specified("rack")) {
    return make_error(ErrorCode::kInvalidArgument, "either NAME or --rack is required");
  }
  if (arguments.is_specified("name")) return {};
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string rack = arguments.get_text("rack");
  if (std::ranges::count((*map)->nodes, rack, &NodeInfo::rack) > 0) return {};
  return make_unknown_rack_error(rack);
}

Result<Report> run_node_action(NodeAction action, AdminClient& client, const Arguments& arguments) {
  DODECA_RETURN_IF_ERROR(check_selection(client, arguments));
  return make_change_report(client.call_leader(
      ChangeNodeRequest{.action = action,
                        .name = arguments.get_text("name"),
                        .may_share_rack = arguments.is_specified("share-rack"),
                        .rack = arguments.get_text("rack"),
                        .trusts_monitors = arguments.is_specified("trust-monitors")}));
}

NodeSet select_nodes(const ClusterMap& map, bool is_rack, const std::string& name) {
  NodeSet nodes;
  for (const NodeId id : get_node_ids(map)) {
    const NodeInfo& node = map.get_node(id);
    if ((is_rack ? node.rack : node.name) == name) nodes.insert(id);
  }
  return nodes;
}

// Returns the names of those of `nodes` that hold slots in `map`.
std::vector<std::string> list_holders(const ClusterMap& map, NodeSet nodes) {
  const RoleIndex role_index = build_role_index(map);
  std::erase_if(nodes, [&](NodeId id) { return !role_index.get_roles(id).holds_slots(); });
  return get_node_names(map, nodes);
}

Result<Report> run_drain(AdminClient& client, const Arguments& arguments) {
  constexpr Duration kRetryInterval = 500ms;
  Result<Report> report = run_node_action(NodeAction::kDrain, client, arguments);
  // The last attempt keeps one interval for its reply, so that it ends with the leader's reason.
  while (has_error_code(report, ErrorCode::kUnavailable) &&
         client.get_remaining_duration() > 2 * kRetryInterval) {
    client.run_task(client.get_runtime().sleep_for(kRetryInterval));
    report = run_node_action(NodeAction::kDrain, client, arguments);
  }
  if (!report || report->exit_status != ExitStatus::kSuccess || !arguments.is_specified("wait")) {
    return report;
  }
  const bool is_rack = arguments.is_specified("rack");
  std::string name = arguments.get_text(is_rack ? "rack" : "name");
  // The rack can be renamed during the wait.
  NodeSet nodes = select_nodes(*client.get_connection().get_map(), is_rack, name);
  LongOperation operation(client, arguments);
  DODECA_RETURN_IF_ERROR(wait_for_rebalance(operation));
  const Result<MapPointer> map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  if (is_rack && !nodes.empty()) name = (*map)->get_node(*nodes.begin()).rack;
  nodes.merge(select_nodes(**map, is_rack, name));
  if (const std::vector<std::string> names = list_holders(**map, nodes); !names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rebalance has ended, and node={} still holds slots",
                      format_names(names));
  }
  return make_change_report(ChangeResponse{
      .epoch = (*map)->epoch,
      .message = fmt::format("{0} {1} is empty. Stop it, then run: dodeca node remove {2}{1}",
                             is_rack ? "Rack" : "Node", name, is_rack ? "--rack " : "")});
}

// A removed node stays in the map, which tells a repetition from a mistyped name.
Result<Report> remove_named_node(AdminClient& client, const Arguments& arguments) {
  const std::string name = arguments.get_text("name");
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  if (std::ranges::count((*map)->nodes, name, &NodeInfo::name) == 0) {
    DODECA_RETURN_IF_ERROR(resolve_node_name(**map, name));
  }
  return run_node_action(NodeAction::kRemove, client, arguments);
}

// A node that holds slots goes first, so that its refusal leaves the whole rack in place.
Result<Report> run_remove(AdminClient& client, const Arguments& arguments) {
  DODECA_RETURN_IF_ERROR(check_selection(client, arguments));
  if (arguments.is_specified("name")) return remove_named_node(client, arguments);
  const MapPointer map = client.get_connection().get_map();
  const std::string rack = arguments.get_text("rack");
  std::vector<std::string> names = list_holders(*map, select_nodes(*map, /*is_rack=*/true, rack));
  for (const NodeId id : get_node_ids(*map)) {
    const NodeInfo& node = map->get_node(id);
    if (contains_node(*map, id) && node.rack == rack) names.push_back(node.name);
  }
  Result<ChangeResponse> response = ChangeResponse{map->epoch};
  for (const std::string& name : names) {
    response = client.call_leader(ChangeNodeRequest{NodeAction::kRemove, name});
    if (!response || response->refusal) return make_change_report(response);
  }
  response->message = fmt::format("The nodes of rack {} are removed.", rack);
  return make_change_report(response);
}

Result<Report> run_list(AdminClient& client, const Arguments& arguments) {
  Result<ClusterStatus> status = client.call_leader(GetStatusRequest{});
  DODECA_RETURN_IF_ERROR(status);
  const std::vector<std::string> racks = arguments.get_list("rack");
  for (const std::string& rack : racks) {
    if (std::ranges::count(status->nodes, rack, &NodeStatus::rack) > 0) continue;
    return make_unknown_rack_error(rack);
  }
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  std::set<std::string> removed_names;
  for (const NodeInfo& node : (*map)->nodes) {
    if (node.membership == NodeMembership::kRemoved && !find_node_by_name(**map, node.name))
      removed_names.insert(node.name);
  }
  Report report =
      make_node_list_report(std::move(*status), racks, arguments.is_specified("fullest-first"));
  report.json["removed_nodes"] = removed_names;
  return report;
}

Result<Report> run_rename_rack(AdminClient& client, const Arguments& arguments) {
  return make_change_report(client.call_leader(
      RenameRackRequest{arguments.get_text("name"), arguments.get_text("new-name")}));
}

Result<Report> run_accept_loss(AdminClient& client, const Arguments& arguments) {
  return make_change_report(
      client.call_leader(AcceptLossRequest{arguments.is_specified("confirm")}));
}

Result<Report> run_add_monitor(AdminClient& client, const Arguments& arguments) {
  return make_change_report(client.call_leader(
      AddMonitorRequest{MonitorId{arguments.get_count("id")}, arguments.get_text("name"),
                        arguments.get_text("rack"), arguments.get_address("address")}));
}

Result<Report> run_remove_monitor(AdminClient& client, const Arguments& arguments) {
  const std::string name = arguments.get_text("name");
  const Result<MapPointer> map = client.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  if (std::ranges::count((*map)->header.monitors, name, &MonitorInfo::name) == 0) {
    DODECA_RETURN_IF_ERROR(check_earlier_removal(client, "monitor", name, "MONITOR_REMOVED"));
  }
  return make_change_report(client.call_leader(RemoveMonitorRequest{name}));
}

}  // namespace

Commands make_membership_commands() {
  const Parameter node = make_positional_parameter("name", ValueType::kName, "The node");
  const Parameter optional_node =
      make_positional_parameter("name", ValueType::kName, "The node", Occurrence::kOptional);
  const Parameter rack{"rack", ValueType::kName, "All nodes of this rack instead"};
  const Parameter monitor = make_positional_parameter("name", ValueType::kName, "The monitor");
  Commands commands = {
      make_admin_command(
          "rack rename", "Rename a rack, without moving data", "r03 hall2-r03",
          {make_positional_parameter("name", ValueType::kName, "The rack"),
           make_positional_parameter("new-name", ValueType::kName, "An unused name")},
          run_rename_rack),
      make_admin_command("node drain", "Copy the pieces of a node or a rack to other nodes",
                         "r03n07 --wait", {optional_node, rack, make_rebalance_wait_parameter()},
                         run_drain),
      make_admin_command("node undrain", "Let draining nodes keep their remaining pieces", "r03n07",
                         {optional_node, rack},
                         std::bind_front(run_node_action, NodeAction::kUndrain)),
      make_admin_command("node remove", "Remove nodes that hold no pieces", "r03n07",
                         {optional_node, rack}, run_remove),
      make_admin_command(
          "node declare-lost", "Rebuild the pieces of a down node now", "r03n07",
          {node,
           {"share-rack", ValueType::kFlag, "Rebuild even if a rack gets a further piece"},
           {"trust-monitors", ValueType::kFlag,
            "Confirm that the monitors were neither restored nor replaced, if too few nodes can"}},
          std::bind_front(run_node_action, NodeAction::kDeclareLost)),
      make_admin_command(
          "cluster accept-loss", "Reopen the groups that have lost too many disks", "--confirm",
          {{"confirm", ValueType::kFlag, "Reopen them; the default only describes the loss"}},
          run_accept_loss),
      make_admin_command(
          "monitor add", "Add a running monitor to the group",
          "mon6 --id 6 --rack r06 --address 10.0.6.2:7000",
          {monitor,
           {"id", ValueType::kCount, "The id that it runs with", Occurrence::kRequired},
           {"rack", ValueType::kName, "Its rack", Occurrence::kRequired},
           make_peer_address_parameter("address", "The address that it listens on",
                                       Occurrence::kRequired)},
          run_add_monitor),
      make_admin_command("monitor remove", "Remove a monitor from the group", "mon2", {monitor},
                         run_remove_monitor),
  };
  for (Command& command : commands) command.parameters.push_back(make_reason_parameter());
  commands.insert(
      commands.begin() + 1,
      make_admin_command("node list", "List the nodes with their addresses and usage",
                         "--rack r03 --fullest-first",
                         {{"rack", ValueType::kName, "Only this rack", Occurrence::kRepeated},
                          {"fullest-first", ValueType::kFlag, "Sort by usage, not by name"}},
                         run_list));
  return commands;
}

}  // namespace dodeca
