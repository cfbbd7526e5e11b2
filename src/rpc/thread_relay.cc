#include "rpc/thread_relay.h"

namespace dodeca {

ThreadRelay::ThreadRelay(Runtime& runtime, SharedConnections& connections,
                         ThreadRelayOptions options)
    : runtime_(runtime),
      connections_(connections),
      thread_index_(options.thread_index),
      block_until_(std::move(options.block_until)),
      outboxes_(connections.get_thread_count()),
      sender_(runtime, std::move(options.credentials), options.source_host,
              options.max_message_rate, std::bind_front(&ThreadRelay::route_reply, this)) {
  connections_.set_wake_callback(thread_index_, [this, post = std::move(options.post_callback)] {
    post([this] { changed_.notify_all(); });
  });
  scope_.spawn(exchange_batches());
}

ThreadRelay::~ThreadRelay() { connections_.set_wake_callback(thread_index_, nullptr); }

void ThreadRelay::start_call(Address address, MethodId method, BufferChain payload,
                             Duration timeout, ReplyCallback callback) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const RelayCallId id{thread_index_, free_indexes_.back()};
  free_indexes_.pop_back();
  callbacks_[id.call_index] = std::move(callback);
  RelayPeer& peer = get_peer(address);
  get_outbox(peer.thread_index).calls.emplace_back(id, &peer, method, timeout, std::move(payload));
}

Duration ThreadRelay::get_unresponsive_duration(Address address) {
  RelayPeer& peer = get_peer(address);
  const TimePoint unresponsive_since = peer.unresponsive_since.load();
  if (unresponsive_since == RelayPeer::kResponsive) return {};
  if (!peer.is_watched.load() && !peer.is_watched.exchange(true)) {
    get_outbox(peer.thread_index).watched_peers.push_back(&peer);
  }
  return runtime_.get_time() - unresponsive_since;
}

RelayPeer& ThreadRelay::get_peer(Address address) {
  RelayPeer*& peer = peers_[address];
  if (peer == nullptr) peer = &connections_.get_peer(address);
  return *peer;
}

RelayBatch& ThreadRelay::get_outbox(RelayThreadIndex thread_index) {
  changed_.notify_all();
  return outboxes_[thread_index];
}

void ThreadRelay::route_reply(RelayCallId id, Result<Buffer> payload) {
  if (id.thread_index == thread_index_) return run_callback(id.call_index, std::move(payload));
  get_outbox(id.thread_index).replies.emplace_back(id.call_index, std::move(payload));
}

void ThreadRelay::run_callback(std::uint32_t call_index, Result<Buffer> payload) {
  free_indexes_.push_back(call_index);
  std::exchange(callbacks_[call_index], nullptr)(std::move(payload));
}

Task<> ThreadRelay::exchange_batches() {
  for (RelayBatch inbox;; co_await changed_.wait()) {
    co_await wait_for_ready_tasks();
    const TimePoint now = runtime_.get_time();
    // A thread that paces its messages wakes for its next send anyway.
    const bool polls_mailbox = sender_.is_pacing(now);
    connections_.take_batch(thread_index_, inbox, /*needs_wakeup=*/!polls_mailbox);
    handle_batch(inbox, now);
    handle_batch(outboxes_[thread_index_], now);
    post_outboxes();
    if (send_timer_.is_pending() || (!polls_mailbox && !sender_.is_pacing(now))) continue;
    const TimePoint send_time = sender_.send_delayed_calls(now);
    if (block_until_) {
      // The connections write their messages, and read the replies that have arrived meanwhile.
      co_await runtime_.yield_to_event_loop();
      co_await wait_for_ready_tasks();
      post_outboxes();
      block_until_(send_time);
    }
    runtime_.start_timer(send_timer_, send_time, [this] { changed_.notify_all(); });
  }
}

void ThreadRelay::handle_batch(RelayBatch& batch, TimePoint now) {
  // Another CPU has written the payloads, so their cache misses should overlap.
  for (const RelayCall& call : batch.calls) __builtin_prefetch(call.payload.data());
  for (const RelayReply& reply : batch.replies) {
    __builtin_prefetch(&callbacks_[reply.call_index]);
    if (reply.payload) __builtin_prefetch(reply.payload->data());
  }
  for (RelayCall& call : batch.calls) sender_.add_call(std::move(call), now);
  batch.calls.clear();
  for (RelayPeer* peer : batch.watched_peers) sender_.watch_peer(*peer);
  batch.watched_peers.clear();
  for (RelayReply& reply : batch.replies) run_callback(reply.call_index, std::move(reply.payload));
  batch.replies.clear();
}

void ThreadRelay::post_outboxes() {
  for (RelayThreadIndex index = 0; index < outboxes_.size(); ++index) {
    if (!outboxes_[index].is_empty()) connections_.post_batch(index, outboxes_[index]);
  }
}

}  // namespace dodeca
