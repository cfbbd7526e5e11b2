#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "runtime/linux/file_descriptor.h"

namespace dodeca {

// Replaces each "{NAME}" that `values` has, but not the shell's own "${NAME}". Returns an error for
// a value that a shell could interpret in any context, or a program could take for an option.
Result<std::string> expand_command(std::string_view command_template,
                                   const std::map<std::string, std::string>& values);

// A running `/bin/sh -c COMMAND`, without input. It has its own session, so that Ctrl-C does not
// interrupt it halfway, and its output goes to a file, so that it survives this process.
class ShellCommand {
 public:
  static Result<std::unique_ptr<ShellCommand>> start(const std::string& command);

  ShellCommand(pid_t pid, FileDescriptor output) : pid_(pid), output_(std::move(output)) {}
  ShellCommand(const ShellCommand&) = delete;
  ShellCommand& operator=(const ShellCommand&) = delete;
  // If the shell is still running, sends SIGTERM to its process group, and SIGKILL after 2 s.
  ~ShellCommand();

  // Returns nothing while the shell runs. An error describes its exit status or signal.
  std::optional<Status> poll_outcome();
  // Returns the next lines of standard output and standard error, at most 64 KiB. An unterminated
  // line is returned once poll_outcome has a result.
  std::vector<std::string> read_lines();

 private:
  pid_t pid_;
  FileDescriptor output_;
  off_t read_offset_ = 0;
  std::optional<Status> outcome_;
};

}  // namespace dodeca
