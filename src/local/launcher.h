#pragma once

// The launcher is the parent of all daemons of one local cluster. It exists because a process can
// join a process group only within its own session, which a later command does not share. It reaps
// the daemons, never restarts one, and exits after the last. Its socket, which is named after the
// cluster's address block, also reserves that block. See journal/local-cluster.md.

#include <filesystem>
#include <vector>

#include "local/address_layout.h"
#include "local/process_table.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

// The launcher serves one connection at a time.
class LauncherConnection {
 public:
  // Starts a launcher. Returns kAlreadyExists if one runs for `address_block`.
  static Result<LauncherConnection> create(const std::filesystem::path& directory,
                                           std::uint32_t address_block);
  // Connects to the launcher of `directory`, starting it if necessary. Fails if `address_block`
  // belongs to the launcher of another directory.
  static Result<LauncherConnection> open(const std::filesystem::path& directory,
                                         std::uint32_t address_block);

  // Runs the caller's executable with the caller's environment. It joins `process_group`, or leads
  // a new group if that is 0 or no longer exists in the launcher's session.
  Result<ProcessIdentity> spawn_process(std::vector<std::string> arguments,
                                        const std::filesystem::path& log_file, pid_t process_group,
                                        AddressLayout address_layout);
  // Closes the connection. Without this call the launcher kills the spawned processes, so a command
  // that dies before it has recorded their pids leaves none behind.
  Status commit();

  const ProcessIdentity& get_launcher() const { return launcher_; }

 private:
  LauncherConnection(FileDescriptor socket, ProcessIdentity launcher)
      : socket_(std::move(socket)), launcher_(std::move(launcher)) {}
  static Result<LauncherConnection> receive_greeting(FileDescriptor socket,
                                                     const std::filesystem::path& directory);

  FileDescriptor socket_;
  ProcessIdentity launcher_;
};

// The body of `dodeca local launcher`. Standard input is the listening socket.
Status run_launcher();

}  // namespace dodeca
