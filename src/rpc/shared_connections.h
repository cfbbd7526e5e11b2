#pragma once

#include <deque>
#include <map>

#include "rpc/call_relay.h"
#include "rpc/relay_thread.h"

namespace dodeca {

// One connection per peer for the small calls of all threads of a process. A message costs its
// receiver a wake-up, which is several times the cost of a small request. So the threads' calls
// share messages, and above kMaxMessageRate they are held back for up to 2 ms to share
// more (journal/message-batching.md).
class SharedConnections {
 public:
  static constexpr int kMaxMessageRate = 50'000;  // Per second.

  // Starts one thread for each element of `thread_cpus`.
  SharedConnections(const ClusterCredentials& credentials, std::uint32_t source_host,
                    std::span<const std::optional<int>> thread_cpus);
  ~SharedConnections();

  // Thread-safe. The result belongs to the thread of `runtime`, and must be destroyed before
  // `runtime` and this object. Its pending calls then never complete.
  std::unique_ptr<CallRelay> create_relay(LinuxRuntime& runtime);

 private:
  class Mailbox;
  class Relay;

  RelayPeer& get_peer(Address address);

  std::mutex mutex_;  // Guards peers_ and mailboxes_.
  std::map<Address, std::unique_ptr<RelayPeer>> peers_;
  std::vector<std::unique_ptr<Mailbox>> mailboxes_;
  std::deque<RelayThread> threads_;
};

}  // namespace dodeca
