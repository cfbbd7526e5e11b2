#include "cli/roll/roll_context.h"

#include "common/units.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxOutputLineCount = 5;
// Bounds the time that one command's output takes from a poll.
constexpr int kMaxReadsPerPoll = 16;

}  // namespace

Result<std::map<NodeId, NodeProgress>> RollContext::fetch_progress(const NodeSet& nodes) const {
  auto response = operation.call_leader(GetNodeProgressRequest{nodes});
  DODECA_RETURN_IF_ERROR(response);
  return std::move(response->progress_by_node);
}

Status RollContext::release_leases(const NodeSet& nodes) {
  const auto progress_by_node = fetch_progress(nodes);
  DODECA_RETURN_IF_ERROR(progress_by_node);
  ReleaseMaintenanceRequest request{.lease_owners = std::set{state.get_lease_tag()}};
  for (const auto& [id, progress] : *progress_by_node) {
    if (state.owns_lease(progress.info)) request.selector.nodes.push_back(progress.info.name);
  }
  if (!request.selector.nodes.empty()) DODECA_RETURN_IF_ERROR(operation.call_leader(request));
  for (const NodeId id : nodes) inherited_lease_nodes.erase(id);
  return {};
}

Status RollContext::release_unused_leases(NodeSet nodes) {
  for (const NodeId id : inherited_lease_nodes) nodes.erase(id);
  return release_leases(nodes);
}

void RollContext::detect_replaced_disk(const NodeProgress& progress) {
  const NodeInfo& node = progress.info;
  const auto entry = state.nodes.find(node.name);
  const bool has_new_disk = entry != state.nodes.end() && entry->second.disk_id != node.disk_id;
  const bool refills_new_disk = progress.is_refilling && !state.replaces_refilling_disk;
  // The new disk of an earlier run may have failed too.
  if (node.disk_id != state.old_disk_id || (node.is_up && (has_new_disk || refills_new_disk))) {
    state.nodes[node.name] = {.phase = NodePhase::kExecuted};
  }
}

Status RollContext::extend_leases(const NodeSet& nodes) {
  if (operation.get_time() < lease_time + options.lease_duration / 3) return {};
  const auto progress_by_node = fetch_progress(nodes);
  DODECA_RETURN_IF_ERROR(progress_by_node);
  ExtendMaintenanceRequest request{.duration = options.lease_duration};
  for (const auto& [id, progress] : *progress_by_node) {
    if (state.owns_lease(progress.info)) request.selector.nodes.push_back(progress.info.name);
  }
  if (request.selector.nodes.empty()) return {};
  const Result<LeaseListResponse> response = operation.call_leader(request);
  // A lease has just ended. The next call extends the others.
  if (has_error_code(response, ErrorCode::kFailedPrecondition)) return {};
  DODECA_RETURN_IF_ERROR(response);
  lease_time = operation.get_time();
  return {};
}

RunningCommand RollContext::start_command(const std::string& command_template,
                                          const std::string& role, const std::string& name,
                                          const std::string& rack, Address address) {
  auto process = expand_command(command_template,
                                {{role, name}, {"rack", rack}, {"host", format_host(address)}})
                     .and_then(ShellCommand::start);
  if (!process) return {.failure = {name, process.error().message}};
  return {std::move(*process), {name}};
}

bool RollContext::poll_command(RunningCommand& command, TimePoint deadline) const {
  if (!command.process) return true;
  RollFailure& failure = command.failure;
  const std::optional<Status> outcome = command.process->poll_outcome();
  for (int read_count = 0; read_count < kMaxReadsPerPoll; ++read_count) {
    const std::vector<std::string> lines = command.process->read_lines();
    if (lines.empty()) break;
    for (const std::string& line : lines) {
      operation.print_line("  {} | {}", failure.name, line);
      failure.output.push_back(line);
      if (failure.output.size() > kMaxOutputLineCount) failure.output.pop_front();
    }
  }
  if (!outcome && operation.get_time() < deadline) return false;
  if (!outcome) {
    failure.message = fmt::format("the command did not end within --node-timeout {}",
                                  format_duration(options.node_timeout));
  } else if (!*outcome) {
    failure.message = outcome->error().message;
  }
  command.process.reset();
  return true;
}

void RollContext::add_failure(RollFailure failure) {
  operation.print_line("{}: {} FAILED: {}", step_label, failure.name, failure.message);
  failures.push_back(std::move(failure));
}

Status RollContext::check_interrupts_during_work() {
  if (!check_interrupts() && !std::exchange(has_announced_interrupt, true)) {
    operation.print_line("{}: stopping after this step; a second signal ends its commands now",
                         step_label);
  }
  return check_interrupts(1);
}

std::string format_wave(const NodeSelector& selector) {
  std::vector<std::string> names = selector.racks;
  names.insert(names.end(), selector.nodes.begin(), selector.nodes.end());
  return format_names(names);
}

NodeSelector make_wave_selector(const ClusterMap& map, const RollOptions& options,
                                const NodeSet& nodes) {
  std::set<std::string> whole_racks;
  for (const NodeId id : nodes) whole_racks.insert(map.get_node(id).rack);
  for (const NodeId id : get_node_ids(map)) {
    if (contains_node(map, id) && !nodes.contains(id)) whole_racks.erase(map.get_node(id).rack);
  }
  MaintenanceScope scope{.hosts = options.is_process_only() ? HostSet() : get_hosts(map, nodes)};
  std::set<std::string>& racks = scope.racks;
  for (const std::string& rack : whole_racks) {
    if (!options.selects_rack(rack)) continue;
    racks.insert(rack);
    if (!evaluate_monitor_majority(map.header.monitors, {}, {}, scope).is_safe) racks.erase(rack);
  }
  NodeSelector selector{{}, {racks.begin(), racks.end()}, options.is_process_only()};
  for (const NodeId id : nodes) {
    if (!racks.contains(map.get_node(id).rack)) selector.nodes.push_back(map.get_node(id).name);
  }
  std::ranges::sort(selector.nodes);
  return selector;
}

}  // namespace dodeca
