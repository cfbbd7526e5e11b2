#pragma once

// What /proc says about the processes of a local cluster.

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

#include "common/address.h"

namespace dodeca {

// Distinguishes a process from a later one with the same pid.
struct ProcessIdentity {
  pid_t pid = 0;
  std::string start_time;  // The kernel's boot id and the clock ticks since that boot.
};

enum class ProcessState { kExited, kRunning, kPaused };

// Returns nothing if no process has this pid.
std::optional<ProcessIdentity> identify_process(pid_t pid);
// A zombie has exited once its other threads have, since they keep its files open.
ProcessState get_process_state(const ProcessIdentity& process);
// Does nothing if the process has exited.
Status send_signal(const ProcessIdentity& process, int signal_number);

// A snapshot of the listening TCP sockets. Unlike a connection attempt, it is unaffected by a
// firewall and does not mistake another program's socket for the expected one.
class ListenerTable {
 public:
  ListenerTable();
  bool is_listening(pid_t pid, Address address) const;

 private:
  std::multimap<Address, std::string> link_targets_;  // "socket:[INODE]", as in /proc/PID/fd.
};

}  // namespace dodeca
