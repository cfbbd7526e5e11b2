#pragma once

#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/poller.h"
#include "runtime/linux/receive_buffer.h"
#include "runtime/network.h"

namespace dodeca {

// TCP over IPv4. Errors are kTimeout, kUnavailable or, for a wrong TLS key, kPermissionDenied.
class LinuxNetwork final : public Network {
 public:
  // What the streams and listeners of a network share.
  struct Context {
    Runtime& runtime;
    Poller& poller;
    bool encrypts_loopback = false;
    ReceiveBuffer receive_buffer;
  };

  LinuxNetwork(Runtime& runtime, Poller& poller, bool encrypts_loopback)
      : context_{runtime, poller, encrypts_loopback} {}

  Result<std::unique_ptr<Listener>> listen(Address address, StreamOptions options) override;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address, std::uint32_t source_host,
                                                StreamOptions options, TimePoint deadline) override;

  // See LinuxRuntime.
  static Result<std::vector<SharedSocket>> open_shared_sockets(Address address, int count);
  std::unique_ptr<Listener> adopt_listener(SharedSocket socket);

 private:
  Context context_;
};

}  // namespace dodeca
