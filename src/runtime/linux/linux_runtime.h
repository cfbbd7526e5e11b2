#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace dodeca {

class ConnectionBalancer;

// One of several listening sockets that share the connections to an address evenly.
struct SharedSocket {
  int descriptor = -1;
  std::shared_ptr<ConnectionBalancer> balancer;
};

struct LinuxRuntimeOptions {
  // Uses TLS also between loopback addresses. Off because loopback traffic never leaves the
  // machine; tests turn it on to cover the encrypted path (journal/runtime-and-rpc.md).
  bool encrypts_loopback = false;
  // While the CPUs are contended, reads the sockets only every few milliseconds, so that one
  // wake-up serves several messages. Timers and disk completions are not delayed. It is for nodes,
  // whose requests are much cheaper than a wake-up (journal/poll-coalescing.md).
  bool coalesces_polls = false;
};

// The production Runtime. Create, use and destroy it on one thread. It must outlive its streams,
// listeners and directories. Timers have a resolution of 1 ms while the event loop is idle.
class LinuxRuntime : public Runtime {
 public:
  // Also raises the soft limit of open files of the process to its hard limit.
  static std::unique_ptr<LinuxRuntime> create(LinuxRuntimeOptions options = {});

  // Runs the event loop until `task` completes, and returns its result.
  template <class T>
  T run_task(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_until_complete(std::move(task));
    } else {
      std::optional<T> result;
      run_until_complete(store_result(std::move(task), result));
      return std::move(*result);
    }
  }

  // Opens and locks an existing directory. Returns kFailedPrecondition if it is locked already.
  virtual Result<std::unique_ptr<Directory>> open_directory(const std::filesystem::path& path) = 0;
  // Completes on SIGTERM or SIGINT. At most one runtime of a process may call it.
  virtual Task<> wait_for_termination_signal() = 0;
  // Runs `callback` on the thread of this runtime. This is the only thread-safe method.
  virtual void post_callback(std::function<void()> callback) = 0;
  // Like Network::listen, but returns `count` sockets that share the connections to
  // `address`, for adopt_listener. Fails if another process listens on `address`.
  virtual Result<std::vector<SharedSocket>> open_shared_sockets(Address address, int count) = 0;
  virtual std::unique_ptr<Listener> adopt_listener(SharedSocket socket) = 0;

 private:
  template <class T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  virtual void run_until_complete(Task<> task) = 0;
};

}  // namespace dodeca
