#include "monitor/services/topology_service.h"

#include <algorithm>
#include <bit>

#include "common/log.h"
#include "map/id_ranges.h"
#include "map/reopening.h"
#include "monitor/services/node_selector.h"
#include "monitor/state/command_handlers.h"
#include "monitor/status/node_status.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kMinDefaultGroupCount = 256;

Result<command::InitializePlacement> plan_placement(const ClusterMap& map,
                                                    std::optional<std::uint32_t> group_count) {
  const auto node_count = std::ranges::count(map.nodes, NodeMembership::kIn, &NodeInfo::membership);
  const std::uint32_t count = group_count.value_or(get_default_group_count(node_count));
  if (!std::has_single_bit(count) || count > kMaxGroupCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_count={} must be a power of two of at most {}", count, kMaxGroupCount);
  }
  const Result<std::vector<PlacementGroup>> groups = plan_initial_placement(map.nodes, count);
  DODECA_RETURN_IF_ERROR(groups);
  command::InitializePlacement command;
  for (const PlacementGroup& group : *groups) {
    NodeSet down_owners;
    for (const SlotAssignment& slot : group.slots) {
      if (!map.get_node(slot.owner).is_up) down_owners.insert(slot.owner);
    }
    if (kSlotCount - std::ssize(down_owners) < kReadQuorum) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "too many nodes are down, among them {}; start or remove them",
                        format_names(get_node_names(map, down_owners)));
    }
    std::ranges::transform(group.slots, command.owners_by_group.emplace_back().begin(),
                           &SlotAssignment::owner);
  }
  return command;
}

Refusal make_loss_refusal(const ClusterMap& map, const ReopeningPlan& plan) {
  constexpr std::size_t kMaxListedGroupCount = 32;
  Refusal refusal{.unsafe_group_count = static_cast<std::uint32_t>(plan.groups.size()),
                  .unsafe_groups = plan.groups};
  refusal.unsafe_groups.resize(std::min(plan.groups.size(), kMaxListedGroupCount));
  for (const auto& [id, group_count] : plan.group_count_by_blocking_node) {
    const std::string& name = map.get_node(id).name;
    refusal.blockers.push_back(
        {name, "down", group_count, "start it, or run: dodeca node declare-lost " + name});
  }
  refusal.code = refusal.blockers.empty() ? "NOT_CONFIRMED" : "OWNERS_DOWN";
  refusal.message = fmt::format(
      "{} of {} placement groups are closed, with as few as {} synced owners. {}",
      plan.groups.size(), map.groups.size(), plan.min_synced_count,
      refusal.blockers.empty()
          ? "If they reopen, their objects with fewer than 8 pieces are lost for good, and a key "
            "whose latest version only the lost disks had vanishes or reverts. Make sure that "
            "every node that is declared lost is powered off, then pass --confirm."
          : "Some of their owners are down, and not declared lost.");
  return refusal;
}

std::uint32_t count_moves_from(const MovePlan& plan, const NodeSet& sources) {
  return std::ranges::count_if(
      plan.command.moves, [&](const PlannedMove& move) { return sources.contains(move.source); });
}

// Returns whether `map` had a previous holder.
bool clear_previous_holders(ClusterMap& map) {
  const std::vector<ShardId> shards = build_role_index(map).switching_shards;
  for (const ShardId shard : shards) map.get_slot(shard).previous_holder = kNoNode;
  return !shards.empty();
}

}  // namespace

std::uint32_t get_default_group_count(std::size_t node_count) {
  const std::size_t target_count = node_count * 200 / kSlotCount;
  // Scaling by the square root of 2 makes bit_floor round to the nearest power of two.
  return std::clamp<std::size_t>(std::bit_floor(target_count * 1414 / 1000), kMinDefaultGroupCount,
                                 kMaxGroupCount);
}

Task<Result<InitializePlacementRequest::Response>> TopologyService::handle_request(
    InitializePlacementRequest request) {
  const ClusterMap& map = context_.map;
  if (map.groups.empty()) {
    Result<command::InitializePlacement> command = plan_placement(map, request.group_count);
    DODECA_CO_RETURN_IF_ERROR(command);
    command->placement_id = PlacementId{context_.runtime.generate_random() | 1};
    DODECA_CO_RETURN_IF_ERROR(
        co_await context_.commit_command(std::move(*command), request.origin));
  }
  const auto group_count = static_cast<std::uint32_t>(map.groups.size());
  if (request.group_count.value_or(group_count) != group_count) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the placement exists with group_count={}, not {}", group_count,
                         *request.group_count);
  }
  co_return InitializePlacementRequest::Response{map.epoch, group_count};
}

Task<Result<RebalancePlan>> TopologyService::handle_request(PlanRebalanceRequest request) {
  Result<MovePlan> plan = co_await move_scheduler_.plan_moves(context_.map);
  DODECA_CO_RETURN_IF_ERROR(plan);
  RebalancePlan& summary = plan->summary;
  if (const std::optional<std::uint64_t> throttle = request.throttle_bytes_per_second) {
    summary.throttle_bytes_per_second = *throttle;
    summary.estimated_duration = estimate_duration(summary.total_bytes, *throttle);
  }
  co_return std::move(summary);
}

Task<Result<RebalanceStatus>> TopologyService::commit_rebalance_command(Command command,
                                                                        ChangeOrigin origin) {
  // The traffic so far belongs to the rebalance that the command may end, not to the next one.
  std::vector<Command> commands = detector_.make_usage_commands(false);
  commands.push_back(std::move(command));
  DODECA_CO_RETURN_IF_ERROR(
      co_await context_.commit_commands(std::move(commands), std::move(origin)));
  co_return move_scheduler_.get_status();
}

Task<Result<RebalanceStatus>> TopologyService::handle_request(ControlRebalanceRequest request) {
  const auto set_state = [&](RebalanceState state) {
    return commit_rebalance_command(command::SetRebalanceState{state}, request.origin);
  };
  switch (request.action) {
    case RebalanceAction::kPause:
      co_return co_await set_state(RebalanceState::kPaused);
    case RebalanceAction::kResume:
      co_return co_await set_state(RebalanceState::kRunning);
    case RebalanceAction::kCancel:
      co_return co_await set_state(RebalanceState::kIdle);
    case RebalanceAction::kStart: {
      const Semaphore::Permit permit = co_await planning_mutex_.acquire();
      const std::shared_ptr<int> planning_token = co_await move_scheduler_.hold_switches();
      // A new plan for the same nodes could discard finished copies.
      if (context_.map.header.rebalance_state != RebalanceState::kIdle &&
          context_.state.rebalance.planned_capacities == get_placement_capacities(context_.map)) {
        co_return move_scheduler_.get_status();
      }
      Result<MovePlan> plan = co_await move_scheduler_.plan_moves(context_.map);
      DODECA_CO_RETURN_IF_ERROR(plan);
      log_info("starting a rebalance of move_count={} total_bytes={}", plan->summary.move_count,
               plan->summary.total_bytes);
      co_return co_await commit_rebalance_command(std::move(plan->command), request.origin);
    }
  }
  co_return make_error(ErrorCode::kInvalidArgument, "unknown action={}",
                       to_integer(request.action));
}

Task<Result<RebalanceStatus>> TopologyService::handle_request(ThrottleRebalanceRequest request) {
  Result<RebalanceStatus> status = co_await commit_rebalance_command(
      command::SetThrottle{request.bytes_per_second}, std::move(request.origin));
  if (!status || request.bytes_per_second == RebalanceStatus::kUnlimitedRate) co_return status;
  // After an interrupted request, the nodes can have a higher rate than the previous state.
  co_await wait_for_heartbeat_replies();
  DODECA_CO_RETURN_IF_ERROR(context_.check_leadership());
  co_return status;
}

Task<> TopologyService::wait_for_heartbeat_replies() {
  while (detector_.is_new_leader()) co_await context_.runtime.sleep_for(kHeartbeatInterval / 10);
  std::vector<std::pair<NodeId, std::uint64_t>> initial_sequence_numbers;
  for (const NodeId id : get_node_ids(context_.map)) {
    if (const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(id))
      initial_sequence_numbers.emplace_back(id, heartbeat->sequence_number);
  }
  // A node sends its second heartbeat after it has applied the reply to the first.
  const auto is_pending = [this](const std::pair<NodeId, std::uint64_t>& entry) {
    const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(entry.first);
    return heartbeat != nullptr && heartbeat->sequence_number - entry.second < 2;
  };
  while (std::ranges::any_of(initial_sequence_numbers, is_pending))
    co_await context_.runtime.sleep_for(kHeartbeatInterval / 10);
}

Task<Result<RebalanceStatus>> TopologyService::handle_request(
    GetRebalanceStatusRequest /*request*/) {
  co_return move_scheduler_.get_status();
}

Task<Result<ChangeResponse>> TopologyService::commit_change(std::vector<Command> commands,
                                                            ChangeOrigin origin,
                                                            std::string message) {
  const Result<Epoch> epoch =
      co_await context_.commit_commands(std::move(commands), std::move(origin));
  DODECA_CO_RETURN_IF_ERROR(epoch);
  log_info("{}", message);
  co_return ChangeResponse{.epoch = *epoch, .message = std::move(message)};
}

Task<Result<ChangeResponse>> TopologyService::handle_request(ChangeNodeRequest request) {
  const bool is_drain = request.action == NodeAction::kDrain;
  if (!request.rack.empty() && (is_drain || request.action == NodeAction::kUndrain)) {
    Result<NodeSet> nodes = resolve_node_selector(context_.map, {.racks = {request.rack}});
    DODECA_CO_RETURN_IF_ERROR(nodes);
    co_return co_await drain_nodes(std::move(*nodes), "Rack " + request.rack, is_drain,
                                   request.origin);
  }
  const Result<NodeId> node = resolve_node_name(context_.map, request.name);
  if (!node && request.action == NodeAction::kRemove) {
    co_return ChangeResponse{.epoch = context_.map.epoch,
                             .message = fmt::format("The cluster has no node {}.", request.name)};
  }
  DODECA_CO_RETURN_IF_ERROR(node);
  switch (request.action) {
    case NodeAction::kDrain:
    case NodeAction::kUndrain:
      if (context_.map.get_node(*node).membership == NodeMembership::kOut) {
        co_return make_error(ErrorCode::kFailedPrecondition, "node={} is out and is being rebuilt",
                             request.name);
      }
      co_return co_await drain_nodes({*node}, "Node " + request.name, is_drain, request.origin);
    case NodeAction::kRemove:
      co_return co_await remove_node(*node, request.origin);
    case NodeAction::kDeclareLost:
      co_return co_await declare_node_lost(*node, request.may_share_rack, request.origin);
  }
  co_return make_error(ErrorCode::kInvalidArgument, "unknown action={}",
                       to_integer(request.action));
}

Task<Result<ChangeResponse>> TopologyService::handle_request(RenameRackRequest request) {
  co_return co_await commit_change(
      {command::RenameRack{request.name, request.new_name}}, std::move(request.origin),
      fmt::format("Rack {} is now {}. Change the name in its nodes' config files when convenient.",
                  request.name, request.new_name));
}

Task<Result<ChangeResponse>> TopologyService::handle_request(AcceptLossRequest request) {
  const ClusterMap& map = context_.map;
  const ReopeningPlan plan = plan_reopening(map);
  if (plan.groups.empty()) {
    co_return ChangeResponse{
        .epoch = map.epoch,
        .message = fmt::format("No placement group is closed; {} are reopening.",
                               map.header.reopening_groups.size())};
  }
  if (!request.is_confirmed || !plan.group_count_by_blocking_node.empty()) {
    co_return ChangeResponse{map.epoch, make_loss_refusal(map, plan)};
  }
  co_return co_await commit_change(
      {command::AcceptLoss{plan.groups}}, std::move(request.origin),
      fmt::format("{} placement groups are reopening. For their lost objects: dodeca audit",
                  plan.groups.size()));
}

Task<Result<ChangeResponse>> TopologyService::drain_nodes(NodeSet nodes, std::string subject,
                                                          bool is_draining, ChangeOrigin origin) {
  const Semaphore::Permit permit = co_await planning_mutex_.acquire();
  const std::shared_ptr<int> planning_token = co_await move_scheduler_.hold_switches();
  ClusterMap map = context_.map;
  std::vector<Command> commands;
  std::uint32_t slot_count = 0;
  for (const NodeId id : nodes) {
    commands.emplace_back(
        command::ChangeNode{id, is_draining ? NodeAction::kDrain : NodeAction::kUndrain});
    // A node that is out takes this state if it returns. Until then, its slots are rebuilt.
    NodeMembership& membership = map.get_node(id).membership;
    if (membership == NodeMembership::kOut) continue;
    membership = is_draining ? NodeMembership::kDraining : NodeMembership::kIn;
    slot_count += context_.role_index.get_roles(id).slot_count;
  }
  std::erase_if(nodes,
                [&](NodeId id) { return map.get_node(id).membership == NodeMembership::kOut; });
  const bool needs_plan =
      map.header.rebalance_state == RebalanceState::kIdle
          ? is_draining && slot_count > 0
          : context_.state.rebalance.planned_capacities != get_placement_capacities(map);
  if (needs_plan) {
    Result<MovePlan> plan = co_await move_scheduler_.plan_moves(map);
    DODECA_CO_RETURN_IF_ERROR(plan);
    const std::uint32_t move_count = count_moves_from(*plan, nodes);
    if (is_draining && move_count < slot_count) {
      // A previous holder can become a destination in its group after its release.
      if (clear_previous_holders(map)) {
        plan = co_await move_scheduler_.plan_moves(map);
        DODECA_CO_RETURN_IF_ERROR(plan);
        if (count_moves_from(*plan, nodes) == slot_count) {
          co_return make_error(ErrorCode::kUnavailable,
                               "{} has {} slots whose only destinations still hold the pieces of "
                               "unfinished moves; try again after those: dodeca rebalance status",
                               subject, slot_count - move_count);
        }
      }
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{} has {} slots, of which only {} have a destination; add a node first",
                           subject, slot_count, move_count);
    }
    commands.emplace_back(std::move(plan->command));
  }
  const bool is_paused = map.header.rebalance_state == RebalanceState::kPaused;
  co_return co_await commit_change(
      std::move(commands), std::move(origin),
      is_draining ? fmt::format("{} is draining: {} slots remain. {}: dodeca rebalance {}", subject,
                                slot_count, is_paused ? "To continue" : "For progress",
                                is_paused ? "resume" : "status")
                  : fmt::format("{} is not draining.", subject));
}

Task<Result<ChangeResponse>> TopologyService::remove_node(NodeId id, ChangeOrigin origin) {
  const std::string name = context_.map.get_node(id).name;
  Result<ChangeResponse> response =
      co_await commit_change({command::ChangeNode{id, NodeAction::kRemove}}, std::move(origin),
                             fmt::format("Node {} is removed.", name));
  if (!has_error_code(response, ErrorCode::kUnsafe)) co_return response;
  const NodeRoles& roles = context_.role_index.get_roles(id);
  const std::uint32_t slot_count = roles.slot_count + roles.previous_slot_count;
  const NodeStatus status = make_node_status(context_, detector_, id);
  const Blocker blocker{name, std::string(get_node_state_name(status.state)), slot_count,
                        fmt::format("wait until it holds no slot after: dodeca node {} {}",
                                    status.is_up ? "drain" : "declare-lost", name)};
  co_return ChangeResponse{
      context_.map.epoch,
      Refusal{.code = "NODE_HAS_SLOTS",
              .message = fmt::format("Node {} still holds {} slots.", name, slot_count),
              .blockers = {blocker}}};
}

Task<Result<ChangeResponse>> TopologyService::declare_node_lost(NodeId id, bool may_share_rack,
                                                                ChangeOrigin origin) {
  // A node that has just been stopped is up in the map until its heartbeats time out.
  const TimePoint start_time = context_.get_time();
  const TimePoint deadline = start_time + 2 * context_.get_settings().heartbeat_timeout;
  while (detector_.is_node_up(id) && context_.get_time() < deadline &&
         (context_.get_time() < start_time + 3 * kHeartbeatInterval ||
          !detector_.find_recent_heartbeat(id))) {
    co_await context_.changed.wait_until(context_.runtime,
                                         context_.get_time() + kHeartbeatInterval);
  }
  const NodeInfo& node = context_.map.get_node(id);
  if (context_.awaits_admission(id)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "node={} is running, and waits for other nodes to start", node.name);
  }
  std::vector<Command> commands;
  if (node.is_up && !detector_.is_node_up(id)) {
    commands.emplace_back(command::SetLiveness{{id, node.boot_id}, false, "it is declared lost"});
  }
  commands.emplace_back(command::ChangeNode{id, NodeAction::kDeclareLost, may_share_rack});
  co_return co_await commit_change(
      std::move(commands), std::move(origin),
      fmt::format("Node {} is out; its {} slots are being rebuilt. For progress: dodeca status",
                  node.name, context_.role_index.get_roles(id).slot_count));
}

}  // namespace dodeca
