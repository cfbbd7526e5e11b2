#pragma once

// What the steps of a roll share.

#include <deque>

#include "cli/roll/roll_state.h"
#include "cli/roll/shell_command.h"
#include "command/long_operation.h"
#include "map/machines.h"
#include "protocol/admin_protocol.h"

namespace dodeca {

inline constexpr Duration kRollPollInterval = 50ms;

// What must have happened to a node, besides the success of its command.
enum class ExpectedChange : std::uint8_t { kNone, kRestart, kNewDisk };

struct RollOptions {
  bool selects_all = false;
  NodeSelector selector;
  std::string node_command;  // A template for expand_command. Empty for none.
  std::string monitor_command;
  ExpectedChange expected_change = ExpectedChange::kNone;
  int min_piece_count = kWriteQuorum + 1;
  Duration lease_duration{};
  Duration node_timeout{};  // From the start of a command until its node is up again.
  std::string reason;
  HostSet hosts;  // Selected besides `selector`.
  // Whether a wave may go without a spare piece where a failed machine of this roll has taken it.
  bool may_use_spare_piece = false;
  Duration settle_time{};  // For which the node of a failed command must keep running.
  bool ignores_lost_objects = false;

  bool is_process_only() const { return selector.is_process_only; }
  bool selects_rack(const std::string& rack) const {
    return selects_all || std::ranges::count(selector.racks, rack) > 0;
  }
  bool names_node(const std::string& node) const {
    return std::ranges::count(selector.nodes, node) > 0;
  }
};

struct RollFailure {
  std::string name;  // Of a node or a monitor.
  std::string message;
  std::deque<std::string> output;  // The last lines.
};

// The command of one node or monitor.
struct RunningCommand {
  std::unique_ptr<ShellCommand> process;  // Null once it has ended.
  RollFailure failure;                    // Its message is empty unless the command has failed.
};

struct RollContext {
  Status save_state() const { return file.save_state(state); }
  Result<std::map<NodeId, NodeProgress>> fetch_progress(const NodeSet& nodes) const;
  // Releases those leases of `nodes` that this roll has taken.
  Status release_leases(const NodeSet& nodes);
  // The same for a step that has run no command. It keeps those of inherited_lease_nodes.
  Status release_unused_leases(NodeSet nodes);
  // Extends this roll's leases of `nodes` if a third of their duration has passed since lease_time.
  Status extend_leases(const NodeSet& nodes);
  // Returns whether the command of `node` has yet to run or to be followed to its end.
  bool has_work(NodeId id, const NodeInfo& node) const {
    return selected_nodes.contains(id) && !state.has_phase(node.name, NodePhase::kFinished);
  }
  // Marks the command of a swap as executed if `progress` shows the new disk, which it would erase.
  void detect_replaced_disk(const NodeProgress& progress);

  // `role` is "node" or "monitor". A failure to start is reported like that of the command.
  static RunningCommand start_command(const std::string& command_template, const std::string& role,
                                      const std::string& name, const std::string& rack,
                                      Address address);
  // Prints new output, and ends the command at `deadline`. Returns whether it has ended.
  bool poll_command(RunningCommand& command, TimePoint deadline) const;
  void add_failure(RollFailure failure);
  // Tolerates one signal, after which the work in progress is finished first.
  Status check_interrupts_during_work();

  LongOperation& operation;
  const RollOptions& options;
  const RollStateFile& file;
  RollState state;
  NodeSet selected_nodes;  // Empty if only monitors have a command.
  // An earlier run has left their leases, and its commands may still reboot their machines.
  NodeSet inherited_lease_nodes;
  TimePoint lease_time;    // The present leases began or were extended after it.
  std::string step_label;  // Precedes the progress lines, for example "Wave 3/12".
  std::vector<RollFailure> failures;
  std::optional<MaintenanceResponse> refusal;  // Why a lease was not granted within --timeout.
  bool has_announced_interrupt = false;
};

// Returns "r03" for whole racks and the node names otherwise.
std::string format_wave(const NodeSelector& selector);

// Returns the selector of a lease on `nodes`. It names each selected rack that is whole, unless the
// monitors could never spare the rack's monitor.
NodeSelector make_wave_selector(const ClusterMap& map, const RollOptions& options,
                                const NodeSet& nodes);

}  // namespace dodeca
