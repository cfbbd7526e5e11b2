#include "cli/roll/shell_command.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <ranges>
#include <thread>

#include "common/time.h"
#include "config/files.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxReadSize = 64 << 10;
constexpr Duration kTerminationTimeout = 2s;

Result<FileDescriptor> create_unlinked_file() {
  std::string path = std::filesystem::temp_directory_path() / "dodeca-output-XXXXXX";
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC | O_APPEND));
  if (file.get() < 0) return make_errno_error("create", path);
  unlink(path.c_str());
  return file;
}

}  // namespace

Result<std::string> expand_command(std::string_view command_template,
                                   const std::map<std::string, std::string>& values) {
  std::string command(command_template);
  for (const auto& [name, value] : values) {
    const std::string placeholder = "{" + name + "}";
    for (std::size_t index = command.find(placeholder); index != std::string::npos;
         index = command.find(placeholder, index + 1)) {
      if (index > 0 && command[index - 1] == '$') continue;
      if (!validate_name(name, value)) {
        return make_error(ErrorCode::kFailedPrecondition, "{}=\"{}\" is not safe in a command",
                          name, value);
      }
      command.replace(index, placeholder.size(), value);
    }
  }
  return command;
}

Result<std::unique_ptr<ShellCommand>> ShellCommand::start(const std::string& command) {
  Result<FileDescriptor> output = create_unlinked_file();
  DODECA_RETURN_IF_ERROR(output);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, output->get(), stream);
  }
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t default_signals;
  sigfillset(&default_signals);
  posix_spawnattr_setsigdefault(&attributes, &default_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);

  // An inherited SIG_IGN would discard the exit status.
  std::signal(SIGCHLD, SIG_DFL);
  std::array<std::string, 3> words = {"/bin/sh", "-c", command};
  const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data()};
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return std::make_unique<ShellCommand>(pid, std::move(*output));
  errno = error_number;
  return make_errno_error("run", words[0]);
}

ShellCommand::~ShellCommand() {
  if (poll_outcome()) return;
  kill(-pid_, SIGTERM);
  const TimePoint deadline = std::chrono::steady_clock::now() + kTerminationTimeout;
  while (!poll_outcome() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  if (!outcome_ && kill(-pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
}

std::optional<Status> ShellCommand::poll_outcome() {
  if (outcome_) return outcome_;
  int status = 0;
  const pid_t pid = waitpid(pid_, &status, WNOHANG);
  if (pid == 0) return std::nullopt;
  if (pid < 0) {
    outcome_ = make_errno_error("wait for", "the command");
  } else if (WIFSIGNALED(status)) {
    outcome_ = make_error(ErrorCode::kFailedPrecondition, "the command was ended by signal {}",
                          WTERMSIG(status));
  } else if (WEXITSTATUS(status) != 0) {
    outcome_ = make_error(ErrorCode::kFailedPrecondition, "the command exited with status {}",
                          WEXITSTATUS(status));
  } else {
    outcome_ = Status{};
  }
  return outcome_;
}

std::vector<std::string> ShellCommand::read_lines() {
  std::string text(kMaxReadSize, '\0');
  text.resize(std::max<ssize_t>(pread(output_.get(), text.data(), text.size(), read_offset_), 0));
  const std::size_t line_end = text.rfind('\n') + 1;  // 0 if there is none.
  if (text.size() == kMaxReadSize ? line_end > 0 : !outcome_) text.resize(line_end);
  read_offset_ += std::ssize(text);
  std::vector<std::string> lines;
  for (const auto line : std::views::split(text, '\n')) {
    if (!line.empty()) lines.emplace_back(line.begin(), line.end());
  }
  return lines;
}

}  // namespace dodeca
