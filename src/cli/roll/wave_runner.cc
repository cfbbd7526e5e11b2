#include "cli/roll/wave_runner.h"

#include "common/rate_meter.h"
#include "common/units.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

enum class Step : std::uint8_t { kCommand, kReturn, kCatchUp, kRefill, kDone, kFailed };

using HeartbeatId = std::pair<BootId, std::optional<std::uint64_t>>;

struct WaveNode {
  Step step = Step::kCommand;
  bool has_work = false;  // Otherwise it only shares the machine of a command.
  // The nodes of a machine share a command that does not contain {node}.
  std::shared_ptr<RunningCommand> command = std::make_shared<RunningCommand>();
  // Set if the command has failed. It may have begun a reboot, as when that ends its ssh session.
  std::optional<TimePoint> settle_deadline;
  NodeProgress progress;
  // The last one at the end of the command. For some seconds the map shows a killed node as up, so
  // only a later heartbeat proves that the node is running.
  std::optional<HeartbeatId> old_heartbeat;
  RateMeter refill_rate;
  bool is_finished = false;
};

class WaveRunner {
 public:
  WaveRunner(RollContext& context, const NodeSet& nodes, bool runs_commands)
      : context_(context),
        operation_(context.operation),
        options_(context.options),
        ids_(nodes),
        runs_commands_(runs_commands) {}

  Status run_steps(WaveTimes& times) {
    DODECA_RETURN_IF_ERROR(start_commands());
    if (Status status = wait_for_step(Step::kCommand, times.commands); !status) {
      wait_for_commands(status.error());
      return status;
    }
    Duration return_duration{};
    const Status return_status = wait_for_step(Step::kReturn, return_duration);
    times.commands += return_duration;
    DODECA_RETURN_IF_ERROR(return_status);
    DODECA_RETURN_IF_ERROR(wait_for_step(Step::kCatchUp, times.catch_up));
    DODECA_RETURN_IF_ERROR(release_leases());
    DODECA_RETURN_IF_ERROR(finish_nodes());
    DODECA_RETURN_IF_ERROR(wait_for_step(Step::kRefill, times.refill));
    return finish_nodes();
  }

 private:
  NodeSet select_nodes(Step first_step, Step last_step) const {
    NodeSet ids;
    for (const auto& [id, node] : nodes_) {
      if (node.step >= first_step && node.step <= last_step) ids.insert(id);
    }
    return ids;
  }

  bool shares_machine(const WaveNode& left, const WaveNode& right) const {
    return &left != &right && !options_.is_process_only() &&
           left.progress.info.address.host == right.progress.info.address.host;
  }

  // A node that has joined a rack of the wave has a copy of the rack's lease.
  NodeSet add_joined_nodes(NodeSet ids) const {
    const MapPointer map = operation_.get_client().get_connection().get_map();
    const std::set<std::string> racks = get_leased_scope(*map, ids_).racks;
    for (const NodeId id : get_node_ids(*map)) {
      if (to_integer(id) >= initial_node_count_ && racks.contains(map->get_node(id).rack))
        ids.insert(id);
    }
    return ids;
  }

  Status update_progress() {
    auto progress_by_node = context_.fetch_progress(ids_);
    DODECA_RETURN_IF_ERROR(progress_by_node);
    for (const NodeId id : ids_) nodes_[id].progress = std::move((*progress_by_node)[id]);
    return {};
  }

  Status start_commands() {
    DODECA_RETURN_IF_ERROR(context_.extend_leases(ids_));
    DODECA_RETURN_IF_ERROR(update_progress());
    for (auto& [id, node] : nodes_) {
      const NodeInfo& info = node.progress.info;
      node.has_work = runs_commands_ && context_.has_work(id, info) &&
                      !context_.state.failed_nodes.contains(info.name);
      if (node.has_work && options_.expected_change == ExpectedChange::kNewDisk) {
        context_.detect_replaced_disk(node.progress);
      }
      const bool is_executed =
          !runs_commands_ || context_.state.has_phase(info.name, NodePhase::kExecuted);
      if (!is_executed && !context_.state.owns_lease(info)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the lease of node={} has ended before its command began", info.name);
      }
      if (is_executed || !node.has_work) {
        node.step = Step::kReturn;
      } else {
        context_.state.nodes[info.name] = {NodePhase::kStarted, info.start_epoch, info.disk_id};
      }
    }
    DODECA_RETURN_IF_ERROR(context_.save_state());
    deadline_ = operation_.get_time() + options_.node_timeout;
    const bool is_per_node =
        expand_command(options_.node_command, {{"node", "n"}}) != options_.node_command;
    std::map<std::pair<std::uint32_t, std::string>, std::shared_ptr<RunningCommand>> commands;
    for (const NodeId id : select_nodes(Step::kCommand, Step::kCommand)) {
      const NodeInfo& info = nodes_[id].progress.info;
      if (options_.node_command.empty()) {
        operation_.print_line(
            "{} may be stopped now. Replace its disk, run `dodeca node format`, and start it.",
            info.name);
        continue;
      }
      auto& command = commands[{info.address.host, is_per_node ? info.name : info.rack}];
      if (!command) {
        command = std::make_shared<RunningCommand>(RollContext::start_command(
            options_.node_command, "node", info.name, info.rack, info.address));
      }
      nodes_[id].command = command;
    }
    return {};
  }

  // Waits until every node is past `step`.
  Status wait_for_step(Step step, Duration& duration) {
    operation_.begin_wait();
    while (!select_nodes(Step::kCommand, step).empty()) {
      operation_.sleep_for(operation_.get_wait_duration() < 30s ? kRollPollInterval : 500ms);
      const bool is_work_running = step != Step::kRefill && !options_.node_command.empty();
      DODECA_RETURN_IF_ERROR(is_work_running ? context_.check_interrupts_during_work()
                                             : check_interrupts());
      DODECA_RETURN_IF_ERROR(poll_commands());
      DODECA_RETURN_IF_ERROR(update_progress());
      for (auto& [id, node] : nodes_) advance_node(node);
      DODECA_RETURN_IF_ERROR(release_refilling_nodes());
      DODECA_RETURN_IF_ERROR(context_.extend_leases(add_joined_nodes(ids_)));
      duration = operation_.get_wait_duration();
      const std::string missing = describe_missing(step);
      if (missing.empty()) break;
      if (operation_.is_progress_due())
        operation_.print_line("{}: {}", context_.step_label, missing);
      if (step != Step::kCommand) DODECA_RETURN_IF_ERROR(operation_.check_timeout(missing));
    }
    return {};
  }

  // After an error, only a second signal ends a command halfway, so the leases must last.
  void wait_for_commands(const Error& error) {
    if (context_.check_interrupts_during_work()) {
      operation_.print_line("{}: waiting for the running commands after an error: {}",
                            context_.step_label, error.message);
    }
    while (!select_nodes(Step::kCommand, Step::kCommand).empty() &&
           context_.check_interrupts_during_work()) {
      std::ignore = poll_commands();
      std::ignore = context_.extend_leases(add_joined_nodes(ids_));
      operation_.sleep_for(kRollPollInterval);
    }
  }

  Status poll_commands() {
    bool has_success = false;
    for (auto& [id, node] : nodes_) {
      if (node.step != Step::kCommand || !context_.poll_command(*node.command, deadline_)) continue;
      node.step = Step::kReturn;
      if (const std::string& message = node.command->failure.message; !message.empty()) {
        record_failure(node, message);
        node.settle_deadline = operation_.get_time() + options_.settle_time;
        // A command that was ended at the deadline, or with an earlier run, may go on remotely.
        if (options_.expected_change == ExpectedChange::kNewDisk ||
            context_.inherited_lease_nodes.contains(id) || operation_.get_time() >= deadline_)
          node.step = Step::kFailed;
        continue;
      }
      // Without a command, a resumed swap takes the lease again before it permits the stop.
      if (options_.node_command.empty()) continue;
      context_.state.nodes[node.progress.info.name].phase = NodePhase::kExecuted;
      has_success = true;
    }
    return has_success ? context_.save_state() : Status{};
  }

  // The command runs again when the roll is resumed.
  void record_failure(WaveNode& node, std::string message) {
    const std::string& name = node.progress.info.name;
    if (node.has_work) context_.state.nodes[name].phase = NodePhase::kStarted;
    context_.state.failed_nodes.insert(name);
    context_.add_failure({name, std::move(message), node.command->failure.output});
  }

  void fail_node(WaveNode& node, std::string message) {
    node.step = Step::kFailed;
    if (!node.settle_deadline) record_failure(node, std::move(message));
  }

  // Returns what must happen to the node before the effect of its command is over, or the empty
  // string.
  std::string_view find_missing_change(const WaveNode& node) const {
    if (!node.has_work || node.step == Step::kFailed) return "";
    if (node.step == Step::kCommand) return "finish its command";
    if (node.settle_deadline) {
      return operation_.get_time() < *node.settle_deadline ? "keep running for --settle-time" : "";
    }
    const NodeInfo& info = node.progress.info;
    if (options_.expected_change == ExpectedChange::kNewDisk &&
        info.disk_id == context_.state.nodes.at(info.name).disk_id) {
      return "start with a new disk";
    }
    return is_restart_missing(node) ? "restart" : "";
  }

  bool is_restart_missing(const WaveNode& node) const {
    const NodeInfo& info = node.progress.info;
    return options_.expected_change == ExpectedChange::kRestart && node.has_work &&
           context_.state.has_phase(info.name, NodePhase::kExecuted) &&
           info.start_epoch == context_.state.nodes.at(info.name).start_epoch;
  }

  bool awaits_machine(const WaveNode& node) const {
    return std::ranges::any_of(nodes_, [&](const auto& entry) {
      return shares_machine(node, entry.second) && !find_missing_change(entry.second).empty();
    });
  }

  // Returns what the node has yet to do before its catch-up counts, or the empty string.
  std::string_view find_missing_return(const WaveNode& node) const {
    if (const std::string_view change = find_missing_change(node); !change.empty()) return change;
    if (awaits_machine(node)) return "outlast the work on its machine";
    const HeartbeatId heartbeat{node.progress.info.boot_id,
                                node.progress.heartbeat_sequence_number};
    return node.progress.is_serving && heartbeat != node.old_heartbeat ? "" : "come up";
  }

  void advance_node(WaveNode& node) {
    if (node.step == Step::kCommand || node.step == Step::kFailed || node.is_finished) return;
    const NodeProgress& progress = node.progress;
    const NodeInfo& info = progress.info;
    const bool is_settling = node.settle_deadline && !find_missing_change(node).empty();
    if (!node.old_heartbeat || is_settling || awaits_machine(node)) {
      node.old_heartbeat = {info.boot_id, progress.heartbeat_sequence_number};
    }
    const std::string_view missing_return = find_missing_return(node);
    const bool is_overdue = operation_.get_time() >= deadline_;
    if (node.step == Step::kRefill) {
      node.refill_rate.add_sample(operation_.get_time(), progress.piece_bytes);
      if (has_caught_up(info)) {
        node.step = Step::kDone;
      } else if (info.membership >= NodeMembership::kOut) {
        fail_node(node, "the node was marked out during its refill");
      }
    } else if (!missing_return.empty()) {
      node.step = Step::kReturn;
      const bool has_stopped = node.settle_deadline && !is_settling && !progress.is_serving;
      // A node that only waits for its machine has not failed itself.
      const bool is_blameless = progress.is_serving && find_missing_change(node).empty();
      if (!has_stopped && (!is_overdue || is_blameless)) return;
      fail_node(node, fmt::format("the node did not {} within --node-timeout {}", missing_return,
                                  format_duration(options_.node_timeout)));
    } else if (has_caught_up(info)) {
      node.step = Step::kDone;
    } else {
      // A node rebuilds no piece under a lease. That also delays one whose disk is an old copy.
      // A lease also holds the moves that would give a full disk the space for its backlog.
      node.step =
          progress.is_refilling || is_overdue || info.is_disk_full ? Step::kRefill : Step::kCatchUp;
    }
  }

  // The command of a failed node may yet reboot its machine. Removes the nodes of such machines
  // from `ids`, so that they keep their leases, and gives up on them.
  void exclude_failed_machines(NodeSet& ids) {
    for (const NodeId failed_id : select_nodes(Step::kFailed, Step::kFailed)) {
      for (auto& [id, node] : nodes_) {
        if (!shares_machine(node, nodes_[failed_id])) continue;
        // A refill would not end under the lease.
        if (ids.erase(id) > 0 && node.step == Step::kRefill &&
            context_.state.owns_lease(node.progress.info)) {
          node.step = Step::kFailed;
        }
        context_.state.failed_nodes.insert(node.progress.info.name);
      }
    }
  }

  Status release_refilling_nodes() {
    NodeSet ids = select_nodes(Step::kRefill, Step::kRefill);
    std::erase_if(ids,
                  [&](NodeId id) { return !context_.state.owns_lease(nodes_[id].progress.info); });
    if (ids.empty()) return {};
    exclude_failed_machines(ids);
    return context_.release_leases(ids);
  }

  Status release_leases() {
    NodeSet ids = select_nodes(Step::kRefill, Step::kDone);
    exclude_failed_machines(ids);
    return context_.release_leases(add_joined_nodes(std::move(ids)));
  }

  Status finish_nodes() {
    for (const NodeId id : select_nodes(Step::kDone, Step::kDone)) {
      WaveNode& node = nodes_[id];
      node.is_finished = true;
      if (!node.has_work || node.settle_deadline) continue;
      context_.state.nodes[node.progress.info.name].phase = NodePhase::kFinished;
    }
    return context_.save_state();
  }

  std::string describe_node(const WaveNode& node) const {
    const NodeProgress& progress = node.progress;
    if (node.step == Step::kCommand) return "command running";
    if (node.step == Step::kReturn) return fmt::format("has yet to {}", find_missing_return(node));
    if (!progress.info.is_up) return "down";
    if (progress.info.is_disk_full) return "catching up, but its disk is full";
    if (node.step == Step::kRefill) {
      return "refilling, " + format_transfer(progress.piece_bytes, progress.expected_piece_bytes,
                                             node.refill_rate.get_rate_per_second());
    }
    if (!progress.info.has_reported) return "syncing";
    return fmt::format("catching up in {} of {} groups, backlog of {}",
                       progress.info.incomplete_groups.size(), progress.slot_count,
                       format_count(progress.backlog_pieces, "piece"));
  }

  // Returns the empty string if every node is past `step`.
  std::string describe_missing(Step step) const {
    bool lacks_restart = false;
    std::vector<std::string> descriptions;
    for (const NodeId id : select_nodes(Step::kCommand, step)) {
      const WaveNode& node = nodes_.at(id);
      descriptions.push_back(fmt::format("{} ({})", node.progress.info.name, describe_node(node)));
      lacks_restart |= is_restart_missing(node) && node.progress.is_serving;
    }
    if (descriptions.empty()) return "";
    return fmt::format("waiting for {}{}", format_names(descriptions, 2),
                       lacks_restart ? "; use --no-restart only if the command neither restarts a "
                                       "node nor schedules a reboot"
                                     : "");
  }

  RollContext& context_;
  LongOperation& operation_;
  const RollOptions& options_;
  const NodeSet& ids_;
  const bool runs_commands_;
  const std::size_t initial_node_count_ =
      operation_.get_client().get_connection().get_map()->nodes.size();
  std::map<NodeId, WaveNode> nodes_;
  TimePoint deadline_;
};

}  // namespace

Status run_wave(RollContext& context, const NodeSet& nodes, bool runs_commands, WaveTimes& times) {
  return WaveRunner(context, nodes, runs_commands).run_steps(times);
}

}  // namespace dodeca
