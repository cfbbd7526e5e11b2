#include "monitor/leader/leader_context.h"

#include "map/id_ranges.h"
#include "map/upgrade_state.h"

namespace dodeca {

LeaderContext::LeaderContext(Runtime& runtime, MonitorStateMachine& state_machine, RaftNode& raft)
    : runtime(runtime),
      raft(raft),
      state(state_machine.get_state()),
      map(state.map),
      timers(state_machine.get_timers()),
      role_index(state_machine.get_role_index()) {}

Status LeaderContext::check_leadership() const {
  const RaftStatus status = raft.get_status();
  if (status.is_leader) return {};
  return make_error(ErrorCode::kNotLeader, "this monitor is not the leader of term={}",
                    status.term);
}

std::set<MonitorId> LeaderContext::get_down_monitors(std::uint64_t min_round) const {
  std::set<MonitorId> monitors;
  for (const MonitorInfo& monitor : map.header.monitors) monitors.insert(monitor.id);
  for (const MonitorId id : raft.list_active_members(min_round)) monitors.erase(id);
  return monitors;
}

bool LeaderContext::needs_urgent_rebuild(NodeId node) const {
  if (std::exchange(urgent_nodes_epoch_, map.epoch) != map.epoch) {
    urgent_nodes_.clear();
    for (const ShardId shard : get_shard_ids(map)) {
      const NodeId owner = map.get_slot(shard).owner;
      if (map.get_node(owner).is_up || urgent_nodes_.contains(owner)) continue;
      if (can_rebuild_shard(map, shard)) urgent_nodes_.insert(owner);
    }
  }
  return urgent_nodes_.contains(node);
}

bool LeaderContext::has_awaited_admission(NodeId node, Duration max_age) const {
  const auto entry = admission_request_times.find(node);
  return entry != admission_request_times.end() && get_time() - entry->second <= max_age;
}

bool LeaderContext::awaits_admission(NodeId node) const {
  constexpr Duration kMaxRequestInterval = 4s;
  return awaits_acceptance() && has_awaited_admission(node, kMaxRequestInterval);
}

Task<Result<Epoch>> LeaderContext::commit_commands(std::vector<Command> commands,
                                                   ChangeOrigin origin) {
  // No new entry is applied by the rules of a retired version. Every process that shares a wire
  // version with this one supports the raised version.
  if (!check_served_version(map))
    commands.emplace(commands.begin(), command::RaiseFeatureVersion{kMinServedFeatureVersion});
  const CommandBatch batch{runtime.get_wall_time(), std::move(commands), std::move(origin),
                           initial_feature_version, segment_id};
  const Result<Buffer> reply = co_await raft.propose_command(Buffer(serialize(batch)));
  DODECA_CO_RETURN_IF_ERROR(reply);
  const Result<BatchResult> result = deserialize<BatchResult>(*reply);
  DODECA_CO_RETURN_IF_ERROR(result);
  if (result->error) co_return Failure(*result->error);
  co_return result->epoch;
}

Task<Result<Epoch>> LeaderContext::commit_command(Command command, ChangeOrigin origin) {
  return commit_commands({std::move(command)}, std::move(origin));
}

}  // namespace dodeca
