#include "local/process_table.h"

#include <arpa/inet.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include "config/files.h"

namespace dodeca {
namespace {

struct ProcessStatus {
  std::string start_time;
  ProcessState state = ProcessState::kExited;
};

std::vector<std::string> split_words(const std::string& text) {
  std::istringstream stream(text);
  return {std::istream_iterator<std::string>(stream), {}};
}

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  static const std::string boot_id =
      read_text_file("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 36);
  const Result<std::string> text = read_text_file(fmt::format("/proc/{}/stat", pid));
  if (!text) return std::nullopt;
  // Indexes after the command name, which may contain spaces. See proc(5).
  constexpr std::size_t kThreadCountIndex = 17;
  constexpr std::size_t kStartTimeIndex = 19;
  const std::vector<std::string> fields = split_words(text->substr(text->rfind(')') + 1));
  if (fields.size() <= kStartTimeIndex) return std::nullopt;

  ProcessStatus status{boot_id + "+" + fields[kStartTimeIndex], ProcessState::kRunning};
  if (fields[0] == "T") status.state = ProcessState::kPaused;
  if (fields[0] == "X" || (fields[0] == "Z" && std::stoi(fields[kThreadCountIndex]) <= 1)) {
    status.state = ProcessState::kExited;
  }
  return status;
}

}  // namespace

std::optional<ProcessIdentity> identify_process(pid_t pid) {
  const std::optional<ProcessStatus> status = read_process_status(pid);
  if (!status) return std::nullopt;
  return ProcessIdentity{pid, status->start_time};
}

ProcessState get_process_state(const ProcessIdentity& process) {
  const std::optional<ProcessStatus> status = read_process_status(process.pid);
  return status && status->start_time == process.start_time ? status->state : ProcessState::kExited;
}

Status send_signal(const ProcessIdentity& process, int signal_number) {
  if (get_process_state(process) == ProcessState::kExited) return {};
  if (kill(process.pid, signal_number) == 0 || errno == ESRCH) return {};
  return make_errno_error("signal pid", std::to_string(process.pid));
}

ListenerTable::ListenerTable() {
  constexpr std::size_t kAddressIndex = 1;
  constexpr std::size_t kStateIndex = 3;
  constexpr std::size_t kInodeIndex = 9;
  std::ifstream file("/proc/net/tcp");
  std::string line;
  std::getline(file, line);
  while (std::getline(file, line)) {
    const std::vector<std::string> fields = split_words(line);
    // The listening sockets precede the connections, of which a large cluster has 100,000.
    if (fields.size() <= kInodeIndex || fields[kStateIndex] != "0A") break;
    const std::string& text = fields[kAddressIndex];  // "0100007F:2328".
    const Address address{ntohl(std::stoul(text.substr(0, 8), nullptr, 16)),
                          static_cast<std::uint16_t>(std::stoul(text.substr(9), nullptr, 16))};
    link_targets_.emplace(address, fmt::format("socket:[{}]", fields[kInodeIndex]));
  }
}

bool ListenerTable::is_listening(pid_t pid, Address address) const {
  const auto [first, last] = link_targets_.equal_range(address);
  if (first == last) return false;
  std::error_code error;  // The process may close a descriptor, or exit, at any time.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::string target = std::filesystem::read_symlink(entry->path(), error);
    if (std::any_of(first, last, [&](const auto& pair) { return pair.second == target; })) {
      return true;
    }
  }
  return false;
}

}  // namespace dodeca
