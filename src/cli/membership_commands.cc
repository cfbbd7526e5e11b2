#include "cli/rebalance_progress.h"
#include "command/admin_client.h"
#include "map/role_index.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

Result<Report> run_node_action(NodeAction action, AdminClient& client, const Arguments& arguments) {
  return make_change_report(client.call_leader(
      ChangeNodeRequest{action, arguments.get_text("name"), arguments.is_specified("share-rack")}));
}

Result<Report> run_drain(AdminClient& client, const Arguments& arguments) {
  Result<Report> report = run_node_action(NodeAction::kDrain, client, arguments);
  if (!report || report->exit_status != ExitStatus::kSuccess || !arguments.is_specified("wait")) {
    return report;
  }
  LongOperation operation(client, arguments);
  DODECA_RETURN_IF_ERROR(wait_for_rebalance(operation));
  const Result<MapPointer> map = operation.fetch_map();
  DODECA_RETURN_IF_ERROR(map);
  const std::string name = arguments.get_text("name");
  const std::optional<NodeId> id = find_node_by_name(**map, name);
  if (id && build_role_index(**map).get_roles(*id).holds_slots()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rebalance has ended, and node={} still holds slots", name);
  }
  return make_change_report(ChangeResponse{
      .epoch = (*map)->epoch,
      .message =
          fmt::format("Node {0} is empty. Stop it, then run: dodeca node remove {0}", name)});
}

Result<Report> run_add_monitor(AdminClient& client, const Arguments& arguments) {
  return make_change_report(client.call_leader(
      AddMonitorRequest{MonitorId{arguments.get_count("id")}, arguments.get_text("name"),
                        arguments.get_text("rack"), arguments.get_address("address")}));
}

Result<Report> run_remove_monitor(AdminClient& client, const Arguments& arguments) {
  return make_change_report(client.call_leader(RemoveMonitorRequest{arguments.get_text("name")}));
}

}  // namespace

Commands make_membership_commands() {
  const Parameter node = make_positional_parameter("name", ValueType::kName, "The node");
  const Parameter monitor = make_positional_parameter("name", ValueType::kName, "The monitor");
  Commands commands = {
      make_admin_command("node drain", "Copy a node's pieces to other nodes", "r03n07 --wait",
                         {node, make_rebalance_wait_parameter()}, run_drain),
      make_admin_command("node undrain", "Let a draining node keep its remaining pieces", "r03n07",
                         {node}, std::bind_front(run_node_action, NodeAction::kUndrain)),
      make_admin_command("node remove", "Remove a node that holds no pieces", "r03n07", {node},
                         std::bind_front(run_node_action, NodeAction::kRemove)),
      make_admin_command(
          "node declare-lost", "Rebuild the pieces of a down node now", "r03n07",
          {node, {"share-rack", ValueType::kFlag, "Rebuild even if a rack gets a further piece"}},
          std::bind_front(run_node_action, NodeAction::kDeclareLost)),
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
  return commands;
}

}  // namespace dodeca
