#pragma once

#include "rpc/call_relay.h"
#include "rpc/relay_sender.h"

namespace dodeca {

struct ThreadRelayOptions {
  RelayThreadIndex thread_index = 0;
  ClusterCredentials credentials;
  std::uint32_t source_host = 0;
  // Runs a callback on the thread of the relay, and is thread-safe.
  std::function<void(std::function<void()>)> post_callback;
  // Blocks the thread. A thread that has no other work sets it: while it paces its messages, it
  // then reads all replies of an interval in one wake-up, and wakes each caller once.
  std::function<void(TimePoint)> block_until;
  // Per second. At this rate, messages take about a tenth of the thread's time.
  int max_message_rate = 6000;
};

// One thread's part of SharedConnections. It passes each call to the thread that owns the peer, and
// makes the calls that it gets from the others. So every thread must run until all have finished.
class ThreadRelay final : public CallRelay {
 public:
  // The references must outlive the relay. The event loop must not run after its destruction.
  ThreadRelay(Runtime& runtime, SharedConnections& connections, ThreadRelayOptions options);
  ~ThreadRelay() override;

  void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                  ReplyCallback callback) override;
  Duration get_unresponsive_duration(Address address) override;

 private:
  RelayPeer& get_peer(Address address);
  // Schedules the posting of the result.
  RelayBatch& get_outbox(RelayThreadIndex thread_index);
  void route_reply(RelayCallId id, Result<Buffer> payload);
  void run_callback(std::uint32_t call_index, Result<Buffer> payload);

  Task<> exchange_batches();
  // Empties `batch`.
  void handle_batch(RelayBatch& batch, TimePoint now);
  void post_outboxes();

  Runtime& runtime_;
  SharedConnections& connections_;
  const RelayThreadIndex thread_index_;
  const std::function<void(TimePoint)> block_until_;
  boost::unordered_flat_map<Address, RelayPeer*> peers_;
  std::vector<RelayBatch> outboxes_;      // By thread, this one included.
  std::vector<ReplyCallback> callbacks_;  // By call index.
  std::vector<std::uint32_t> free_indexes_;
  RelaySender sender_;
  Timer send_timer_;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace dodeca
