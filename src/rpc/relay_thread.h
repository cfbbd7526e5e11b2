#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "rpc/rpc.h"
#include "runtime/linux/linux_runtime.h"

namespace dodeca {

// One address, as its relay thread and the calling threads share it.
struct RelayPeer {
  static constexpr TimePoint kResponsive = TimePoint::max();

  const Address address;
  const std::size_t thread_index;
  const std::size_t index;  // Among the peers of that thread.
  std::atomic<TimePoint> unresponsive_since = kResponsive;
  // Set by a caller that has found the peer silent, which makes the relay thread probe it.
  std::atomic<bool> is_watched = false;
};

struct RelayReply {
  std::uint32_t call_index = 0;
  Result<Buffer> payload;
};

// Receives the replies for one calling thread. Thread-safe.
class ReplySink {
 public:
  virtual ~ReplySink() = default;
  // Moves the elements out of `replies`.
  virtual void post_replies(std::vector<RelayReply>& replies) = 0;
};

struct RelayCall {
  RelayPeer* peer = nullptr;
  MethodId method{};
  std::uint32_t call_index = 0;  // Chosen by the calling thread, and returned in the reply.
  Duration timeout{};
  BufferChain payload;
};

struct RelayOptions {
  ClusterCredentials credentials;
  std::uint32_t source_host = 0;
  // After sending to n peers, the thread collects calls for n times this long.
  Duration message_interval{};
  std::optional<int> cpu;  // To which the thread is pinned.
};

// A thread that owns the connections to some peers, and makes the calls of other threads on them.
class RelayThread {
 public:
  explicit RelayThread(RelayOptions options);
  // Pending calls never complete.
  ~RelayThread();

  // These are thread-safe. Each sink and peer must outlive the thread.

  // Moves the elements out of `calls`.
  void post_calls(ReplySink& sink, std::vector<RelayCall>& calls);
  // Makes the thread refresh the silence of `peer`.
  void watch_peer(RelayPeer& peer);

 private:
  class Loop;
  struct Inbox {
    std::vector<std::pair<ReplySink*, RelayCall>> calls;
    std::vector<RelayPeer*> watched_peers;
    bool is_stopping = false;

    bool empty() const { return calls.empty() && watched_peers.empty() && !is_stopping; }
  };

  // Requires: mutex_ is held.
  void wake_loop();

  std::mutex mutex_;  // Guards the members below.
  Inbox inbox_;
  Loop* idle_loop_ = nullptr;  // Set while the loop waits for the inbox.
  std::jthread thread_;
};

}  // namespace dodeca
