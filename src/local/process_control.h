#pragma once

// Starts and stops the daemons of a local cluster. No function holds the lock while it waits.

#include "local/launcher.h"
#include "local/manifest.h"

namespace dodeca {

using Processes = std::vector<LocalProcess>;

struct ProcessSelector {
  std::vector<std::string> nodes;
  std::vector<std::string> racks;
  std::vector<std::string> monitors;
  std::vector<std::string> gateways;
};

// Returns the union of the selections, or every process if all lists are empty. Returns kNotFound
// for an unknown name.
Result<Processes> select_processes(const Manifest& manifest, const ProcessSelector& selector);
Processes filter_by_role(Processes processes, Role role);
Processes filter_running(Processes processes);
std::vector<std::string> get_names(const Processes& processes);

// Spawns those of `processes` that are stopped, saves the manifest and returns the spawned ones.
// Requires: the directory is locked.
Result<Processes> spawn_processes(Manifest& manifest, const Processes& processes,
                                  LauncherConnection launcher);
// Like spawn_processes, and takes the lock.
Result<Processes> start_processes(const std::filesystem::path& directory,
                                  const Processes& processes);
// Returns an error after a deferred interrupt, or with the end of its log if one of `processes` has
// exited.
Status check_still_running(const std::filesystem::path& directory, const Processes& processes);
Status wait_until_listening(const std::filesystem::path& directory, const Processes& processes,
                            TimePoint deadline);

// Sends SIGTERM, SIGKILL, SIGSTOP or SIGCONT to the running ones of `processes`, and waits until
// the signal has taken effect.
Status signal_processes(const Processes& processes, int signal_number, TimePoint deadline);
// Sends SIGTERM to the gateways, then the nodes, then the monitors: each needs the next to stop
// cleanly.
Status stop_processes(const Processes& processes, TimePoint deadline);
Status kill_processes(const Processes& processes);

}  // namespace dodeca
