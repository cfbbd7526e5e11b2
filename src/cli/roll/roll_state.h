#pragma once

// What a roll has done so far, kept in a file so that the same command resumes it.

#include <map>
#include <set>

#include "config/files.h"
#include "map/lease_owner.h"

namespace dodeca {

enum class NodePhase : std::uint8_t {
  kStarted,   // Its command may have run in part.
  kExecuted,  // Its command has succeeded.
  kFinished,  // It has caught up, and its lease is released.
};

struct RolledNode {
  NodePhase phase = NodePhase::kStarted;
  // From before the command, to recognize a restart and a new disk.
  Epoch start_epoch = 0;
  DiskId disk_id{};

  bool operator==(const RolledNode&) const = default;
};

struct RollState {
  std::uint32_t roll_id = 0;  // Part of the reason of its leases, which identifies them.
  std::string start_time;
  std::string command_digest;               // A command can contain a secret.
  std::map<std::string, RolledNode> nodes;  // By name.
  std::set<std::string> finished_monitors;
  std::set<std::string> selected_nodes;  // Of all runs.
  // The last run has finished, and the state remains only for nodes that it has left out.
  bool is_finished = false;
  // Not saved: the nodes that this run has given up on or leaves out, with their machines' leases.
  std::set<std::string> failed_nodes;
  std::optional<DiskId> old_disk_id;     // The disk that a swap replaces.
  bool replaces_refilling_disk = false;  // Otherwise a refill shows that the swap has happened.

  bool has_phase(const std::string& node, NodePhase phase) const {
    return nodes.contains(node) && nodes.at(node).phase == phase;
  }
  bool is_in_progress(const std::string& node) const {
    return nodes.contains(node) && !has_phase(node, NodePhase::kFinished);
  }
  std::string get_lease_tag() const { return format_roll_tag(roll_id); }
  bool owns_lease(const NodeInfo& node) const {
    return node.lease && get_lease_owner(*node.lease) == get_lease_tag();
  }
  // Makes every command run again. The nodes that were in progress still go first.
  void discard_progress();
  bool operator==(const RollState&) const = default;
};

// Returns 16 hexadecimal digits.
std::string compute_digest(const std::vector<std::string>& words);

// Returns nothing if `directory` has no state.
Result<std::optional<RollState>> load_roll_state(const std::filesystem::path& directory);

// Returns the time since the last save. Requires: `directory` has a state.
Duration get_roll_state_age(const std::filesystem::path& directory);

// Returns the directory in `parent` of a roll, saved within `max_age`, that has `command_digest`
// and whose selection contains `nodes` or is contained in them.
std::optional<std::filesystem::path> find_related_roll(const std::filesystem::path& parent,
                                                       const std::string& command_digest,
                                                       const std::set<std::string>& nodes,
                                                       Duration max_age);

// Exclusive access to the state of one roll.
class RollStateFile {
 public:
  // Creates `directory`. Returns kFailedPrecondition if another process has opened it.
  static Result<RollStateFile> open(const std::filesystem::path& directory);

  Status save_state(const RollState& state) const;
  void remove_state() const;

 private:
  RollStateFile(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace dodeca
