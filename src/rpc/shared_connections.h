#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "rpc/rpc.h"

namespace dodeca {

using RelayThreadIndex = std::uint32_t;

// One address, as the threads of a process share it.
struct RelayPeer {
  static constexpr TimePoint kResponsive = TimePoint::max();

  const Address address;
  const RelayThreadIndex thread_index;  // Of the thread that owns the connection.
  std::atomic<TimePoint> unresponsive_since = kResponsive;
  // Set by a caller that has found the peer silent, which makes the owning thread probe it.
  std::atomic<bool> is_watched = false;
};

// Chosen by the calling thread, and returned in the reply.
struct RelayCallId {
  RelayThreadIndex thread_index = 0;
  std::uint32_t call_index = 0;
};

struct RelayCall {
  RelayCallId id;
  RelayPeer* peer = nullptr;
  MethodId method{};
  Duration timeout{};
  BufferChain payload;
};

struct RelayReply {
  std::uint32_t call_index = 0;
  Result<Buffer> payload;
};

// What other threads pass to one thread.
struct RelayBatch {
  bool is_empty() const { return calls.empty() && replies.empty() && watched_peers.empty(); }

  std::vector<RelayCall> calls;
  std::vector<RelayReply> replies;
  std::vector<RelayPeer*> watched_peers;
};

// Divides the peers of a process among its threads, and has a mailbox for each thread. A message
// costs its sender and its receiver several times as much as a small request, so the small calls
// of all threads share one connection per peer (journal/gateway-cost.md). It does no I/O: see
// rpc/thread_relay.h. Thread-safe.
class SharedConnections {
 public:
  // The last `sender_count` threads own the connections. Requires: it is in [1, thread_count].
  SharedConnections(std::size_t thread_count, std::size_t sender_count)
      : sender_count_(sender_count), mailboxes_(thread_count) {}

  std::size_t get_thread_count() const { return mailboxes_.size(); }
  RelayPeer& get_peer(Address address);

  // `wake` runs on any thread, and must not call this object. It is null while the thread is
  // absent.
  void set_wake_callback(RelayThreadIndex thread_index, std::function<void()> wake);
  // Moves the elements of `batch` to the mailbox.
  void post_batch(RelayThreadIndex thread_index, RelayBatch& batch);
  // Moves the mailbox to `batch`, which must be empty. If `needs_wakeup` is set, the next
  // post_batch runs the wake callback.
  void take_batch(RelayThreadIndex thread_index, RelayBatch& batch, bool needs_wakeup);

 private:
  static constexpr std::size_t kCacheLineSize = 64;

  struct alignas(kCacheLineSize) Mailbox {
    std::mutex batch_mutex;  // Guards the next two members.
    bool needs_wakeup = false;
    RelayBatch batch;
    std::mutex wake_mutex;  // Guards `wake`, whose system call must not hold batch_mutex.
    std::function<void()> wake;
  };

  const std::size_t sender_count_;
  std::deque<Mailbox> mailboxes_;
  std::mutex peers_mutex_;
  std::map<Address, RelayPeer> peers_;
};

}  // namespace dodeca
