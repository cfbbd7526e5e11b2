#include "monitor/services/monitor_group_service.h"

#include "common/log.h"
#include "monitor/leader/refusals.h"
#include "monitor/state/command_handlers.h"
#include "protocol/limits.h"
#include "raft/timing.h"

namespace dodeca {

Task<Result<ChangeResponse>> MonitorGroupService::change_monitors(Task<Status> change,
                                                                  ChangeOrigin origin,
                                                                  std::string message) {
  ++context_.monitor_change_count;
  const Result<Epoch> announced =
      co_await context_.commit_command(command::AnnounceMonitorChange{std::move(origin)});
  Status status = announced.map([](Epoch) {});
  if (status) status = co_await change;
  --context_.monitor_change_count;
  DODECA_CO_RETURN_IF_ERROR(status);
  log_info("{}", message);
  co_return ChangeResponse{.epoch = context_.map.epoch, .message = std::move(message)};
}

Status MonitorGroupService::validate_new_monitor(const AddMonitorRequest& request) const {
  const std::vector<MonitorInfo>& monitors = context_.map.header.monitors;
  for (const MonitorInfo& monitor : monitors) {
    if (monitor.id != request.id && monitor.name != request.name) continue;
    if (monitor ==
        MonitorInfo{request.id, request.name, request.rack, request.address, monitor.is_voter}) {
      return {};
    }
    return make_error(ErrorCode::kAlreadyExists, "monitor={} exists with id={} rack={} address={}",
                      monitor.name, to_integer(monitor.id), monitor.rack,
                      format_address(monitor.address));
  }
  DODECA_RETURN_IF_ERROR(validate_name("name", request.name));
  DODECA_RETURN_IF_ERROR(validate_name("rack", request.rack));
  DODECA_RETURN_IF_ERROR(validate_address(context_.map, request.address, std::nullopt));
  const std::set<MonitorId>& used_ids = context_.state.used_monitor_ids;
  if (request.id == MonitorId{0} || used_ids.contains(request.id)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "id={} must be positive and never used before, such as {}",
                      to_integer(request.id), to_integer(*used_ids.rbegin()) + 1);
  }
  if (monitors.size() >= kMaxMonitorCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has max_monitor_count={} monitors", kMaxMonitorCount);
  }
  return {};
}

Task<Result<ChangeResponse>> MonitorGroupService::handle_request(AddMonitorRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_new_monitor(request));
  std::vector<MonitorInfo> monitors = context_.map.header.monitors;
  std::erase_if(monitors, [&](const MonitorInfo& monitor) { return monitor.id == request.id; });
  monitors.push_back({request.id, request.name, request.rack, request.address});
  // A monitor in a leased rack or machine can enlarge the majority without being available for it.
  const MaintenanceScope leased_scope = get_leased_scope(context_.map);
  const MonitorDecision decision =
      evaluate_monitor_majority(monitors, context_.get_down_monitors(), leased_scope, {});
  if (leased_scope.contains_monitor(monitors.back()) && !decision.is_safe) {
    ChangeResponse response{context_.map.epoch, Refusal{}};
    add_monitor_refusal(context_, decision, *response.refusal);
    co_return response;
  }
  co_return co_await change_monitors(
      context_.raft.add_member({request.id, request.name, request.rack, request.address}),
      request.origin, fmt::format("Monitor {} is a member.", request.name));
}

Task<Result<MonitorDecision>> MonitorGroupService::evaluate_membership(
    std::vector<MonitorInfo> monitors) {
  // A stalled disk delays a reply only while the monitor has something to write.
  DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_commands({}));
  const std::uint64_t min_round = context_.raft.get_status().next_round;
  for (int tick_count = 0;; ++tick_count) {
    DODECA_CO_RETURN_IF_ERROR(co_await context_.raft.confirm_leadership());
    const MonitorDecision decision =
        evaluate_monitor_majority(monitors,
                                  add_reserved_monitor(context_.get_down_monitors(min_round),
                                                       lease_queue_.get_reserved_monitor()),
                                  get_leased_scope(context_.map), {});
    if (decision.is_safe || tick_count == raft::kMaxElectionTicks) co_return decision;
    co_await context_.runtime.sleep_for(raft::kTickInterval);
  }
}

// Neither another removal nor a new lease may come between the evaluation and the change.
Task<Result<ChangeResponse>> MonitorGroupService::handle_request(RemoveMonitorRequest request) {
  const Semaphore::Permit permit = co_await removal_permit_.acquire();
  DODECA_CO_RETURN_IF_ERROR(co_await context_.raft.confirm_leadership());
  ++context_.monitor_change_count;
  Result<ChangeResponse> response = co_await remove_monitor(std::move(request));
  --context_.monitor_change_count;
  co_return response;
}

Task<Result<ChangeResponse>> MonitorGroupService::remove_monitor(RemoveMonitorRequest request) {
  std::vector<MonitorInfo> monitors = context_.map.header.monitors;
  const auto entry = std::ranges::find(monitors, request.name, &MonitorInfo::name);
  ChangeResponse response{.epoch = context_.map.epoch};
  if (entry == monitors.end()) {
    response.message = fmt::format("The cluster has no monitor {}.", request.name);
    co_return response;
  }
  const MonitorId id = entry->id;
  monitors.erase(entry);
  const Result<MonitorDecision> decision = co_await evaluate_membership(std::move(monitors));
  DODECA_CO_RETURN_IF_ERROR(decision);
  if (!decision->is_safe) {
    add_monitor_refusal(context_, *decision, response.refusal.emplace());
    co_return response;
  }
  co_return co_await change_monitors(context_.raft.remove_member(id), request.origin,
                                     fmt::format("Monitor {} is removed.", request.name));
}

}  // namespace dodeca
