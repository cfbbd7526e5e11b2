#include "cli/roll/wave_lease.h"

#include "cli/lease_request.h"
#include "map/id_ranges.h"
#include "map/wave_planner.h"
#include "report/admin_reports.h"

namespace dodeca {
namespace {

// A request that the leader refuses after this time is repeated.
constexpr Duration kMaxQueueDuration = 12h;
constexpr Duration kReplyTimeout = 5s;
constexpr Duration kReviewInterval = 500ms;

// A lost slot is normally rebuilt inside its rack.
std::set<std::string> find_rebuilding_racks(const ClusterMap& map) {
  std::set<std::string> racks;
  for (const ShardId shard : get_shard_ids(map)) {
    const SlotAssignment& slot = map.get_slot(shard);
    const NodeInfo& owner = map.get_node(slot.owner);
    if (slot.is_rebuild || owner.membership == NodeMembership::kOut) racks.insert(owner.rack);
  }
  return racks;
}

// The swaps of two failed disks would otherwise wait for each other, because each lease includes
// the running nodes of its machine.
bool may_swap_use_spare_piece(const ClusterMap& map, const RollOptions& options,
                              const NodeSet& wave, const NodeSet& evaluated_nodes) {
  const auto is_down = [&](NodeId id) { return !map.get_node(id).is_up; };
  if (!options.may_use_spare_piece || std::ranges::none_of(wave, is_down)) return false;
  const auto blockers = evaluate_as_new_request(map, evaluated_nodes, options.min_piece_count)
                            .group_count_by_blocking_node;
  return !blockers.empty() && std::ranges::all_of(blockers, [&](const auto& blocker) {
    return is_down(blocker.first) && !map.get_node(blocker.first).lease;
  });
}

class WaveLease {
 public:
  WaveLease(RollContext& context, const NodeSet& wave, NodeSet nodes, int min_piece_count)
      : context_(context),
        operation_(context.operation),
        options_(context.options),
        wave_(wave),
        nodes_(std::move(nodes)),
        min_piece_count_(min_piece_count) {}

  Result<bool> wait_for_grant() {
    while (true) {
      DODECA_RETURN_IF_ERROR(check_interrupts());
      const Result<MapPointer> map = operation_.fetch_map();
      DODECA_RETURN_IF_ERROR(map);
      const Result<std::string> obstacle = find_obstacle(**map);
      DODECA_RETURN_IF_ERROR(obstacle);
      if (!is_plan_valid(**map)) return false;
      if (!obstacle->empty()) {
        // Also drops a lease that was granted together with another operator's.
        DODECA_RETURN_IF_ERROR(withdraw_request());
        if (operation_.is_progress_due()) print_cause(*obstacle);
        if (const Status status = operation_.check_timeout(*obstacle); !status) {
          return make_error(ErrorCode::kUnsafe, "{}", status.error().message);
        }
      } else if (response_ && *response_ && !(*response_)->refusal && owns_all_leases_) {
        return true;
      } else {
        DODECA_RETURN_IF_ERROR(continue_request(make_wave_selector(**map, options_, nodes_)));
      }
      const TimePoint review_time = operation_.get_time() + kReviewInterval;
      do {
        operation_.sleep_for(kRollPollInterval / 5);
      } while (!response_ && operation_.get_time() < review_time);
    }
  }

  // The lease can have been granted just before its request ends.
  Status withdraw_request() {
    if (!std::exchange(has_requested_, false)) return {};
    request_scope_.cancel_all();
    response_.reset();
    NodeSet untouched_nodes = nodes_;
    const MapPointer map = operation_.get_client().get_connection().get_map();
    for (const NodeId id : wave_) {
      if (!context_.state.is_in_progress(map->get_node(id).name)) continue;
      untouched_nodes.erase(id);
      for (const NodeId other : find_affected_nodes(*map, {id})) untouched_nodes.erase(other);
    }
    return context_.release_unused_leases(std::move(untouched_nodes));
  }

 private:
  NodeSet find_affected_nodes(const ClusterMap& map, const NodeSet& nodes) const {
    return dodeca::find_affected_nodes(map, options_, context_.state, get_hosts(map, nodes));
  }

  bool is_plan_valid(const ClusterMap& map) const {
    const NodeSet affected_nodes = find_affected_nodes(map, wave_);
    const auto is_needed = [&](NodeId id) {
      const NodeInfo& node = map.get_node(id);
      return affected_nodes.contains(id) ||
             (context_.has_work(id, node) && !is_skipped(options_, node));
    };
    const bool is_one_machine = !options_.is_process_only() && get_hosts(map, wave_).size() == 1;
    return (is_one_machine || get_min_wave_count(map, nodes_, options_.min_piece_count) == 1) &&
           std::ranges::includes(wave_, affected_nodes) && std::ranges::all_of(nodes_, is_needed) &&
           select_min_piece_count(map, options_, context_.state, wave_) == min_piece_count_;
  }

  // The leader renews the lease of a down node without an evaluation, but a command may erase its
  // disk.
  bool has_needed_disk(const ClusterMap& map, NodeId id) const {
    const NodeInfo& node = map.get_node(id);
    return !node.is_up && context_.has_work(id, node) &&
           node.disk_id == context_.state.old_disk_id.value_or(node.disk_id) &&
           evaluate_as_new_request(map, {id}, kWriteQuorum).outcome == AdmissionOutcome::kUnsafe;
  }

  // Returns why a node of the wave itself must not get the lease yet, or the empty string.
  Result<std::string> find_obstacle(const ClusterMap& map) {
    const std::set<std::string> rebuilding_racks = find_rebuilding_racks(map);
    const auto progress_by_node = context_.fetch_progress(nodes_);
    DODECA_RETURN_IF_ERROR(progress_by_node);
    NodeSet named_nodes = wave_;
    std::erase_if(named_nodes,
                  [&](NodeId id) { return !options_.names_node(map.get_node(id).name); });
    named_nodes.merge(find_affected_nodes(map, named_nodes));
    owns_all_leases_ = true;
    for (const auto& [id, progress] : *progress_by_node) {
      const NodeInfo& node = progress.info;
      if (context_.state.owns_lease(node)) {
        if (!has_needed_disk(map, id)) continue;
        return node.name +
               " is down, and its disk may have pieces that a group needs; start it, "
               "or restore the other failed nodes";
      }
      owns_all_leases_ = false;
      if (node.lease) {
        const std::string& reason = node.lease->reason;
        return node.name + " has another lease" + (reason.empty() ? "" : " (" + reason + ")");
      }
      // In the other cases a lease would postpone a repair.
      if (node.is_up && progress.is_refilling) return node.name + " is refilling a new disk";
      if (named_nodes.contains(id) || context_.state.is_in_progress(node.name)) continue;
      if (rebuilding_racks.contains(node.rack)) return "a rebuild runs in rack " + node.rack;
      if (!node.is_up) return format_down_node_obstacle(node);
    }
    // The swap of a failed disk must not wait for the spare piece of another failed node.
    const bool is_repair =
        options_.expected_change == ExpectedChange::kNewDisk && options_.may_use_spare_piece &&
        std::ranges::any_of(wave_, [&](NodeId id) { return !map.get_node(id).is_up; });
    const int required_count = is_repair ? kWriteQuorum : min_piece_count_;
    return find_down_node_obstacle(map, options_, get_hosts(map, nodes_), wave_, required_count);
  }

  Status continue_request(const NodeSelector& selector) {
    if (response_) {
      const Result<MaintenanceResponse> response = *std::exchange(response_, std::nullopt);
      if (!response && !LongOperation::is_transient(response.error())) {
        return Failure(response.error());
      }
      if (const Status status = operation_.check_timeout("the lease was not granted"); !status) {
        DODECA_RETURN_IF_ERROR(response);
        if (response->refusal) context_.refusal = *response;
        return make_error(ErrorCode::kUnsafe, "{}", status.error().message);
      }
      if (response && response->refusal) print_cause(response->refusal->message);
      operation_.sleep_for(kReviewInterval);
    }
    if (request_scope_.empty()) {
      has_requested_ = true;
      request_scope_.spawn(send_request(selector));
    }
    return operation_.is_progress_due() ? print_blockers(selector) : Status{};
  }

  Task<> send_request(NodeSelector selector) {
    const std::optional<Duration> limit = operation_.get_timeout();
    const Duration timeout =
        limit ? std::clamp<Duration>(*limit - operation_.get_wait_duration(), 1s, kMaxQueueDuration)
              : kMaxQueueDuration;
    RequestMaintenanceRequest request{
        .selector = std::move(selector),
        .duration = options_.lease_duration,
        .reason = context_.state.get_lease_tag() +
                  (options_.reason.empty() ? "" : ": " + options_.reason),
        .should_wait = true,
        .timeout = timeout,
        .origin = operation_.get_client().get_origin(),
        .min_piece_count = static_cast<std::uint32_t>(min_piece_count_),
        .ignores_lost_objects = options_.ignores_lost_objects};
    response_ =
        co_await request_leases(operation_.get_client().get_connection(), std::move(request),
                                operation_.get_time() + timeout + kReplyTimeout);
  }

  Status print_blockers(const NodeSelector& selector) {
    const Result<MaintenanceResponse> check = operation_.call_leader(CheckMaintenanceRequest{
        selector, options_.lease_duration, static_cast<std::uint32_t>(min_piece_count_),
        std::nullopt, options_.ignores_lost_objects});
    DODECA_RETURN_IF_ERROR(check);
    print_cause(check->refusal ? format_blockers(*check->refusal)
                               : "it is safe, and needs its turn in the queue and the barrier");
    return {};
  }

  void print_cause(std::string_view cause) {
    operation_.print_line("{}: waiting for the lease: {}", context_.step_label, cause);
  }

  RollContext& context_;
  LongOperation& operation_;
  const RollOptions& options_;
  const NodeSet& wave_;
  const NodeSet nodes_;  // Those that need a lease.
  const int min_piece_count_;
  bool has_requested_ = false;
  bool owns_all_leases_ = false;
  std::optional<Result<MaintenanceResponse>> response_;
  TaskScope request_scope_;
};

}  // namespace

bool is_skipped(const RollOptions& options, const NodeInfo& node) {
  if (node.membership == NodeMembership::kRemoved) return true;
  if (options.names_node(node.name)) return false;
  return node.membership == NodeMembership::kOut ||
         (options.hosts.contains(node.address.host) && !node.is_up && !node.lease);
}

NodeSet find_affected_nodes(const ClusterMap& map, const RollOptions& options,
                            const RollState& state, const HostSet& hosts) {
  if (options.is_process_only()) return {};
  NodeSet nodes = find_nodes_on_hosts(map, hosts);
  std::erase_if(nodes, [&](NodeId id) {
    return !map.get_node(id).is_up && !state.owns_lease(map.get_node(id));
  });
  return nodes;
}

std::string format_down_node_obstacle(const NodeInfo& node) {
  return fmt::format("{0} is down; start it, or skip it with: dodeca node declare-lost {0}",
                     node.name);
}

std::string find_down_node_obstacle(const ClusterMap& map, const RollOptions& options,
                                    const HostSet& hosts, const NodeSet& leased_nodes,
                                    int min_piece_count) {
  if (options.is_process_only()) return "";
  NodeSet down_nodes = find_nodes_on_hosts(map, hosts);
  std::erase_if(down_nodes, [&](NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return leased_nodes.contains(id) || node.is_up || node.membership == NodeMembership::kOut;
  });
  if (down_nodes.empty()) return "";
  for (const ShardId shard : get_shard_ids(map)) {
    const NodeId owner = map.get_slot(shard).owner;
    if (!down_nodes.contains(owner)) continue;
    const int piece_count = get_expected_slots(map, shard.group).size();
    if (piece_count >= min_piece_count) continue;
    return fmt::format(
        "{0} may return and then stop with its machine, which leaves {1} pieces of a group; if "
        "it is lost, run: dodeca node declare-lost {0}",
        map.get_node(owner).name, piece_count);
  }
  return "";
}

Status check_machines(const ClusterMap& map, const RollOptions& options, const NodeSet& nodes,
                      NodeId drained_node) {
  if (options.is_process_only()) return {};
  const auto make_refusal = [](std::uint32_t host, const std::string& cause) {
    return make_error(ErrorCode::kUnsafe,
                      "a reboot of host={} is never safe: {}\n"
                      "If the command leaves the machine running, pass --process-only.",
                      format_host({host}), cause);
  };
  const HostSet hosts = get_hosts(map, nodes);
  for (const PlacementGroup& group : map.groups) {
    std::map<std::uint32_t, int> piece_counts;
    for (const SlotAssignment& slot : group.slots) {
      if (slot.owner != drained_node) ++piece_counts[map.get_node(slot.owner).address.host];
    }
    for (const auto& [host, count] : piece_counts) {
      if (kSlotCount - count >= options.min_piece_count || !hosts.contains(host)) continue;
      return make_refusal(
          host, fmt::format("it holds {} pieces of one group, and --min-pieces is {}", count,
                            options.min_piece_count));
    }
  }
  for (const std::uint32_t host : hosts) {
    const MonitorDecision decision =
        evaluate_monitor_majority(map.header.monitors, {}, {}, {.hosts = {host}});
    if (decision.is_safe || decision.colocated_monitors.empty()) continue;
    return make_refusal(
        host, fmt::format("it runs {} of the {} monitors", decision.colocated_monitors.size(),
                          decision.voter_count));
  }
  return {};
}

std::optional<int> select_min_piece_count(const ClusterMap& map, const RollOptions& options,
                                          const RollState& state, const NodeSet& wave) {
  // A lease of this roll outside the wave is left from a failure in an earlier run.
  const auto has_failed = [&](const auto& blocker) {
    const NodeInfo& node = map.get_node(blocker.first);
    const auto is_leased_by_roll = [&](NodeId id) { return state.owns_lease(map.get_node(id)); };
    return state.failed_nodes.contains(node.name) || state.owns_lease(node) ||
           (node.is_up &&
            std::ranges::any_of(find_affected_nodes(map, options, state, {node.address.host}),
                                is_leased_by_roll));
  };
  NodeSet nodes = wave;
  std::erase_if(nodes, [&](NodeId id) {
    const NodeInfo& node = map.get_node(id);
    return state.has_phase(node.name, NodePhase::kExecuted) ||
           (!node.is_up && state.owns_lease(node));
  });
  const auto is_blocked_by_failures = [&](int min_piece_count) {
    // The wave's own pending leases must not change the answer.
    const auto blockers =
        evaluate_as_new_request(map, nodes, min_piece_count).group_count_by_blocking_node;
    return !blockers.empty() && std::ranges::all_of(blockers, has_failed);
  };
  if (options.expected_change == ExpectedChange::kNewDisk) {
    return may_swap_use_spare_piece(map, options, wave, nodes) ? kWriteQuorum
                                                               : options.min_piece_count;
  }
  if (!is_blocked_by_failures(options.min_piece_count)) return options.min_piece_count;
  if (options.may_use_spare_piece && !is_blocked_by_failures(kWriteQuorum)) return kWriteQuorum;
  return std::nullopt;
}

std::string_view format_slack_note(const RollOptions& options, int min_piece_count) {
  return min_piece_count < options.min_piece_count
             ? "; a failed node has taken the spare piece, so writes have no slack"
             : "";
}

Result<bool> acquire_wave_lease(RollContext& context, const NodeSet& wave, int min_piece_count) {
  const MapPointer map = context.operation.get_client().get_connection().get_map();
  const bool has_old_lease = std::ranges::any_of(
      wave, [&](NodeId id) { return context.state.owns_lease(map->get_node(id)); });
  context.lease_time =
      context.operation.get_time() - (has_old_lease ? context.options.lease_duration : 0s);
  NodeSet nodes = wave;
  std::erase_if(nodes, [&](NodeId id) {
    return context.state.has_phase(map->get_node(id).name, NodePhase::kExecuted);
  });
  if (nodes.empty()) return true;
  // A further command can reboot a machine on which another one has already succeeded.
  HostSet hosts;
  for (const NodeId id : nodes) {
    if (context.has_work(id, map->get_node(id))) hosts.insert(map->get_node(id).address.host);
  }
  for (const NodeId id : wave) {
    if (hosts.contains(map->get_node(id).address.host)) nodes.insert(id);
  }
  WaveLease lease(context, wave, std::move(nodes), min_piece_count);
  Result<bool> is_granted = lease.wait_for_grant();
  if (is_granted.value_or(false)) return true;
  // Without a monitor majority a release fails too, and the lease is left to expire.
  if (has_error_code(is_granted, ErrorCode::kNoMajority)) return is_granted;
  const Status status = lease.withdraw_request();
  if (is_granted) DODECA_RETURN_IF_ERROR(status);
  return is_granted;
}

}  // namespace dodeca
