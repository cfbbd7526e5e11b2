#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace dodeca {

// The production Runtime. Create, use and destroy it on one thread.
class LinuxRuntime : public Runtime {
 public:
  static std::unique_ptr<LinuxRuntime> create();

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
  // Like Network::listen, but returns `count` socket descriptors that share the connections to
  // `address`, for adopt_listener. Fails if another process listens on `address`.
  virtual Result<std::vector<int>> open_shared_sockets(Address address, int count) = 0;
  virtual std::unique_ptr<Listener> adopt_listener(int socket_descriptor) = 0;

 private:
  template <class T>
  static Task<> store_result(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }

  virtual void run_until_complete(Task<> task) = 0;
};

}  // namespace dodeca
