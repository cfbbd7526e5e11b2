#include "local/launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "common/serialization.h"
#include "common/time.h"
#include "config/files.h"

namespace dodeca {
namespace {

constexpr int kMaxConnectAttempts = 100;
constexpr timeval kReplyTimeout = {.tv_sec = 60};

struct Greeting {
  std::string directory;
  ProcessIdentity launcher;
};

struct SpawnRequest {
  std::vector<std::string> arguments;  // The first is the executable.
  std::vector<std::string> environment;
  std::string log_file;
  pid_t process_group = 0;
  AddressLayout address_layout = AddressLayout::kInherited;
};

// An empty request is the commit.
using LauncherRequest = std::optional<SpawnRequest>;

struct SpawnResponse {
  std::optional<Error> error;
  ProcessIdentity process;
};

template <class Message>
Status send_message(const FileDescriptor& socket, const Message& message) {
  const std::string bytes = serialize(message);
  if (send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0) return {};
  return make_errno_error("write to", "the launcher's socket");
}

template <class Message>
Result<Message> receive_message(const FileDescriptor& socket) {
  ssize_t size = 0;
  do {
    size = recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  } while (size < 0 && errno == EINTR);
  if (size < 0 && errno == EAGAIN) {
    return make_error(ErrorCode::kTimeout, "the launcher sent no reply within {}s",
                      kReplyTimeout.tv_sec);
  }
  std::string bytes(std::max<ssize_t>(size, 0), '\0');
  if (size <= 0 || recv(socket.get(), bytes.data(), bytes.size(), 0) != size) {
    return make_error(ErrorCode::kUnavailable, "the launcher closed its connection");
  }
  return deserialize<Message>(bytes);
}

// A socket in the abstract namespace has no file permissions, so both ends check this.
bool is_peer_same_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

// `operation` is bind or connect. The name belongs to the network namespace, as loopback does.
Result<FileDescriptor> open_socket(std::uint32_t address_block,
                                   int (*operation)(int, const sockaddr*, socklen_t)) {
  const std::string name = fmt::format("dodeca-local-127.{}", address_block);
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, name.size());
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (operation(descriptor.get(), reinterpret_cast<const sockaddr*>(&address),
                offsetof(sockaddr_un, sun_path) + 1 + name.size()) != 0) {
    return make_errno_error("open the socket", name);
  }
  return descriptor;
}

SpawnRequest make_spawn_request(std::vector<std::string> arguments, std::string log_file) {
  SpawnRequest request{.arguments = std::move(arguments), .log_file = std::move(log_file)};
  request.arguments.insert(request.arguments.begin(),
                           std::filesystem::read_symlink("/proc/self/exe"));
  for (char** entry = environ; *entry != nullptr; ++entry) request.environment.emplace_back(*entry);
  return request;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

// The child keeps no descriptor of the caller except `input`, which becomes its standard input.
// `group_flag` is POSIX_SPAWN_SETSID or POSIX_SPAWN_SETPGROUP.
Result<pid_t> spawn_child(SpawnRequest request, const std::filesystem::path& directory,
                          std::optional<int> input, short group_flag) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (input) {
    posix_spawn_file_actions_adddup2(&actions, *input, STDIN_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, request.log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, kPrivateFileMode);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  sigdelset(&signals, SIGHUP);  // See run_launcher.
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setpgroup(&attributes, request.process_group);
  posix_spawnattr_setflags(&attributes,
                           group_flag | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, request.arguments.front().c_str(), &actions,
                                       &attributes, make_pointer_array(request.arguments).data(),
                                       make_pointer_array(request.environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return pid;
  errno = error_number;
  return make_errno_error("run", request.arguments.front() + " with log " + request.log_file);
}

SpawnResponse serve_spawn_request(SpawnRequest request) {
  if (request.arguments.empty()) return {Error{ErrorCode::kInvalidArgument, "arguments is empty"}};
  const ScopedAddressLayout address_layout(request.address_layout);
  Result<pid_t> pid = spawn_child(request, ".", std::nullopt, POSIX_SPAWN_SETPGROUP);
  if (has_error_code(pid, ErrorCode::kPermissionDenied) && request.process_group != 0) {
    request.process_group = 0;
    pid = spawn_child(request, ".", std::nullopt, POSIX_SPAWN_SETPGROUP);
  }
  if (!pid) return {pid.error()};
  // No child is reaped while a connection is served, so the pid cannot have been reused.
  return {.process = identify_process(*pid).value_or(ProcessIdentity{*pid})};
}

using LogFilesByPid = std::map<pid_t, std::string>;

void serve_connection(const FileDescriptor& socket, LogFilesByPid& log_files) {
  std::error_code error;  // The directory may have been removed.
  const Greeting greeting{std::filesystem::current_path(error),
                          identify_process(getpid()).value_or(ProcessIdentity{})};
  if (!is_peer_same_user(socket) || !send_message(socket, greeting)) return;
  std::vector<pid_t> uncommitted_pids;
  while (const Result<LauncherRequest> request = receive_message<LauncherRequest>(socket)) {
    if (!request->has_value()) return;
    const SpawnResponse response = serve_spawn_request(**request);
    if (!response.error) {
      uncommitted_pids.push_back(response.process.pid);
      log_files[response.process.pid] = (*request)->log_file;
    }
    if (!send_message(socket, response)) break;
  }
  for (const pid_t pid : uncommitted_pids) kill(pid, SIGKILL);
}

// Logs the status of each child that has failed. Returns whether a child remains.
bool reap_children(LogFilesByPid& log_files) {
  while (true) {
    int status = 0;
    const pid_t pid = waitpid(-1, &status, WNOHANG);
    if (pid <= 0) return pid == 0;
    const auto log_file = log_files.extract(pid);
    if (status == 0 || log_file.empty()) continue;
    std::ofstream(log_file.mapped(), std::ios::app)
        << "launcher: the process ended with "
        << (WIFSIGNALED(status) ? fmt::format("signal={}\n", WTERMSIG(status))
                                : fmt::format("exit_status={}\n", WEXITSTATUS(status)));
  }
}

}  // namespace

Result<LauncherConnection> LauncherConnection::create(const std::filesystem::path& directory,
                                                      std::uint32_t address_block) {
  Result<FileDescriptor> listener = open_socket(address_block, bind);
  DODECA_RETURN_IF_ERROR(listener);
  if (listen(listener->get(), SOMAXCONN) != 0) return make_errno_error("listen on", "a socket");
  // The connection precedes the launcher, which therefore never waits for its first one.
  Result<FileDescriptor> connection = open_socket(address_block, connect);
  DODECA_RETURN_IF_ERROR(connection);
  DODECA_RETURN_IF_ERROR(spawn_child(make_spawn_request({"local", "launcher"}, "/dev/null"),
                                     directory, listener->get(), POSIX_SPAWN_SETSID));
  *listener = FileDescriptor(-1);
  return receive_greeting(std::move(*connection), directory);
}

Result<LauncherConnection> LauncherConnection::open(const std::filesystem::path& directory,
                                                    std::uint32_t address_block) {
  // A launcher whose last child has exited may disappear between any two of these steps.
  for (int attempt = 0; attempt < kMaxConnectAttempts; ++attempt) {
    Result<LauncherConnection> launcher = create(directory, address_block);
    if (!has_error_code(launcher, ErrorCode::kAlreadyExists)) return launcher;
    if (Result<FileDescriptor> connection = open_socket(address_block, connect)) {
      launcher = receive_greeting(std::move(*connection), directory);
      if (!has_error_code(launcher, ErrorCode::kUnavailable)) return launcher;
    }
    std::this_thread::sleep_for(10ms);
  }
  return make_error(ErrorCode::kUnavailable, "the launcher of 127.{}.0.0/16 accepts no connection",
                    address_block);
}

Result<LauncherConnection> LauncherConnection::receive_greeting(
    FileDescriptor socket, const std::filesystem::path& directory) {
  if (!is_peer_same_user(socket)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another user's local cluster runs on the addresses of {}",
                      directory.native());
  }
  setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &kReplyTimeout, sizeof(kReplyTimeout));
  const Result<Greeting> greeting = receive_message<Greeting>(socket);
  DODECA_RETURN_IF_ERROR(greeting);
  if (std::error_code error; !std::filesystem::equivalent(greeting->directory, directory, error)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the local cluster in \"{}\" runs on the addresses of {}; stop it first",
                      greeting->directory, directory.native());
  }
  return LauncherConnection(std::move(socket), greeting->launcher);
}

Result<ProcessIdentity> LauncherConnection::spawn_process(std::vector<std::string> arguments,
                                                          const std::filesystem::path& log_file,
                                                          pid_t process_group,
                                                          AddressLayout address_layout) {
  LauncherRequest request = make_spawn_request(std::move(arguments), log_file);
  request->process_group = process_group;
  request->address_layout = address_layout;
  DODECA_RETURN_IF_ERROR(send_message(socket_, request));
  const Result<SpawnResponse> response = receive_message<SpawnResponse>(socket_);
  DODECA_RETURN_IF_ERROR(response);
  if (response->error) return Failure(*response->error);
  return response->process;
}

Status LauncherConnection::commit() {
  const FileDescriptor socket = std::move(socket_);
  return send_message(socket, LauncherRequest());
}

Status run_launcher() {
  if (int is_listening = 0, size = sizeof(int);
      getsockopt(STDIN_FILENO, SOL_SOCKET, SO_ACCEPTCONN, &is_listening,
                 reinterpret_cast<socklen_t*>(&size)) != 0 ||
      is_listening == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "standard input is not a listening socket; use `dodeca local up`");
  }
  // The daemons inherit this. If the launcher is killed, the kernel sends SIGHUP to each process
  // group that has a paused member.
  std::signal(SIGHUP, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const FileDescriptor child_events(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!child_events.is_valid()) return make_errno_error("create", "a signalfd");

  LogFilesByPid log_files;
  do {
    std::array<pollfd, 2> events = {{{STDIN_FILENO, POLLIN}, {child_events.get(), POLLIN}}};
    poll(events.data(), events.size(), -1);
    if (events[0].revents != 0) {
      serve_connection(FileDescriptor(accept4(STDIN_FILENO, nullptr, nullptr, SOCK_CLOEXEC)),
                       log_files);
    }
    for (signalfd_siginfo event{}; read(child_events.get(), &event, sizeof(event)) > 0;) {
    }
  } while (reap_children(log_files));
  return {};
}

}  // namespace dodeca
