#include "local/process_control.h"

#include <csignal>
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "command/interrupts.h"
#include "config/cpu_affinity.h"
#include "config/files.h"
#include "local/cpu_assignment.h"

namespace dodeca {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kKillTimeout = 30s;
constexpr std::size_t kLogTailLineCount = 5;
constexpr std::streamoff kLogTailSize = 4096;

std::string read_log_tail(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailSize));
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

// Returns 0, which asks for a new group, if no process of the rack runs.
pid_t find_process_group(const Manifest& manifest, const LocalProcess& process, pid_t session) {
  if (process.rack.empty()) return 0;
  for (const LocalProcess& other : manifest.processes) {
    if (other.rack == process.rack && other.identity && getsid(other.identity->pid) == session) {
      return std::max(getpgid(other.identity->pid), 0);
    }
  }
  return 0;
}

bool has_signal_taken_effect(const LocalProcess& process, int signal_number) {
  const ProcessState state =
      process.identity ? get_process_state(*process.identity) : ProcessState::kExited;
  return state == ProcessState::kExited ||
         (signal_number == SIGSTOP && state == ProcessState::kPaused) || signal_number == SIGCONT;
}

}  // namespace

Result<Processes> select_processes(const Manifest& manifest, const ProcessSelector& selector) {
  const struct {
    const std::vector<std::string>& names;
    std::optional<Role> role;  // Empty for a rack.
  } selections[] = {{selector.nodes, Role::kNode},
                    {selector.monitors, Role::kMonitor},
                    {selector.gateways, Role::kGateway},
                    {selector.racks, std::nullopt}};
  std::set<std::string> selected_names;
  for (const auto& [names, role] : selections) {
    for (const std::string& name : names) {
      bool is_found = false;
      for (const LocalProcess& process : manifest.processes) {
        if (role ? process.role != *role || process.name != name : process.rack != name) continue;
        selected_names.insert(process.name);
        is_found = true;
      }
      if (is_found) continue;
      return make_error(ErrorCode::kNotFound, "{} \"{}\" is not in {}",
                        role ? get_role_name(*role) : "rack", name,
                        (manifest.directory / kManifestFileName).native());
    }
  }
  Processes processes = manifest.processes;
  std::erase_if(processes, [&](const LocalProcess& process) {
    return !selected_names.empty() && !selected_names.contains(process.name);
  });
  return processes;
}

Processes filter_by_role(Processes processes, Role role) {
  std::erase_if(processes, [&](const LocalProcess& process) { return process.role != role; });
  return processes;
}

Processes filter_running(Processes processes) {
  std::erase_if(processes, [](const LocalProcess& process) { return !process.identity; });
  return processes;
}

std::vector<std::string> get_names(const Processes& processes) {
  std::vector<std::string> names(processes.size());
  std::ranges::transform(processes, names.begin(), &LocalProcess::name);
  return names;
}

Result<Processes> spawn_processes(Manifest& manifest, const Processes& processes,
                                  LauncherConnection launcher) {
  manifest.launcher = launcher.get_launcher();
  const std::vector<int> allowed_cpus = list_allowed_cpus();
  Processes spawned;
  for (LocalProcess& process : manifest.processes) {
    if (process.identity ||
        std::ranges::find(processes, process.name, &LocalProcess::name) == processes.end()) {
      continue;
    }
    const std::filesystem::path log_path = get_log_path(manifest.directory, process);
    DODECA_RETURN_IF_ERROR(create_private_directory(log_path.parent_path()));
    std::vector<std::string> arguments = {get_role_name(process.role), "run", "--config",
                                          get_config_path(manifest.directory, process)};
    const std::vector<int> cpus =
        assign_cpus(manifest.processes, &process - manifest.processes.data(), allowed_cpus);
    if (!cpus.empty()) arguments.push_back(fmt::format("--cpus={}", fmt::join(cpus, ",")));
    // Nodes that take turns on one CPU share its branch predictor only at equal code addresses.
    const bool shares_cpu = process.role == Role::kNode && !cpus.empty();
    const Result<ProcessIdentity> identity =
        launcher.spawn_process(std::move(arguments), log_path,
                               find_process_group(manifest, process, manifest.launcher->pid),
                               shares_cpu ? AddressLayout::kFixed : AddressLayout::kInherited);
    DODECA_RETURN_IF_ERROR(identity);
    process.identity = *identity;
    spawned.push_back(process);
  }
  DODECA_RETURN_IF_ERROR(save_manifest(manifest));
  DODECA_RETURN_IF_ERROR(launcher.commit());
  return spawned;
}

Result<Processes> start_processes(const std::filesystem::path& directory,
                                  const Processes& processes) {
  const Result<FileDescriptor> lock = lock_directory(directory);
  DODECA_RETURN_IF_ERROR(lock);
  Result<Manifest> manifest = load_manifest(directory);
  DODECA_RETURN_IF_ERROR(manifest);
  auto launcher = LauncherConnection::open(directory, manifest->address_block);
  DODECA_RETURN_IF_ERROR(launcher);
  return spawn_processes(*manifest, processes, std::move(*launcher));
}

Status check_still_running(const std::filesystem::path& directory, const Processes& processes) {
  DODECA_RETURN_IF_ERROR(check_interrupts());
  for (const LocalProcess& process : processes) {
    if (process.identity && get_process_state(*process.identity) != ProcessState::kExited) continue;
    const std::filesystem::path log_path = get_log_path(directory, process);
    return make_error(ErrorCode::kUnavailable, "{} {} exited; {} ends with:\n{}",
                      get_role_name(process.role), process.name, log_path.native(),
                      read_log_tail(log_path));
  }
  return {};
}

Status wait_until_listening(const std::filesystem::path& directory, const Processes& processes,
                            TimePoint deadline) {
  for (Processes pending = processes;; std::this_thread::sleep_for(kPollInterval)) {
    DODECA_RETURN_IF_ERROR(check_still_running(directory, pending));
    const ListenerTable listeners;
    std::erase_if(pending, [&](const LocalProcess& process) {
      return listeners.is_listening(process.identity->pid, process.address);
    });
    if (pending.empty()) return check_still_running(directory, processes);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "--timeout expired before {} listened; see {}",
                        format_names(get_names(pending)),
                        get_log_path(directory, pending.front()).native());
    }
  }
}

Status signal_processes(const Processes& processes, int signal_number, TimePoint deadline) {
  for (const LocalProcess& process : processes) {
    if (!process.identity) continue;
    DODECA_RETURN_IF_ERROR(send_signal(*process.identity, signal_number));
    if (signal_number == SIGTERM) {
      DODECA_RETURN_IF_ERROR(send_signal(*process.identity, SIGCONT));
    }
  }
  for (Processes pending = processes;; std::this_thread::sleep_for(kPollInterval)) {
    std::erase_if(pending, [&](const LocalProcess& process) {
      return has_signal_taken_effect(process, signal_number);
    });
    if (pending.empty()) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kTimeout, "--timeout expired before {} reacted to SIG{}",
                        format_names(get_names(pending)), sigabbrev_np(signal_number));
    }
  }
}

Status stop_processes(const Processes& processes, TimePoint deadline) {
  Status first_failure;
  for (const Role role : {Role::kGateway, Role::kNode, Role::kMonitor}) {
    const Status status = signal_processes(filter_by_role(processes, role), SIGTERM, deadline);
    if (first_failure) first_failure = status;
  }
  return first_failure;
}

Status kill_processes(const Processes& processes) {
  return signal_processes(processes, SIGKILL, std::chrono::steady_clock::now() + kKillTimeout);
}

}  // namespace dodeca
