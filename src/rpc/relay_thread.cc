#include "rpc/relay_thread.h"

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/linux/thread_scheduling.h"

namespace dodeca {
namespace {

// The longest time for which a call is held back.
constexpr Duration kMaxBatchDelay = 2ms;
// A thread that has sent little may exceed its rate for this long, so a light load is not delayed.
constexpr Duration kBurstDuration = 1ms;
// Also the shortest silence that is published: each change costs the calling threads a cache miss.
constexpr Duration kResponsivenessInterval = 5ms;
// How long a silent peer is probed after a calling thread has last asked about it.
constexpr Duration kWatchDuration = 10s;

}  // namespace

class RelayThread::Loop {
 public:
  Loop(RelayThread& owner, RelayOptions options)
      : owner_(owner),
        client_(*runtime_, std::move(options.credentials), options.source_host),
        message_interval_(options.message_interval) {}

  void run_until_stopped() {
    scope_.spawn(deliver_replies());
    runtime_->run_task(send_batches());
  }
  void post_wakeup() {
    runtime_->post_callback([this] { inbox_filled_.notify_all(); });
  }

 private:
  struct PeerState {
    std::size_t pending_count = 0;
    std::uint64_t last_batch_number = 0;
    TimePoint watch_end_time;
  };

  Task<> send_batches() {
    Inbox inbox;
    TimePoint send_time = runtime_->get_time();
    while (true) {
      while (!take_inbox(inbox)) co_await inbox_filled_.wait();
      if (inbox.is_stopping) co_return;
      const TimePoint now = runtime_->get_time();
      const Duration delay = message_interval_ * start_calls(inbox);
      send_time = std::min(std::max(send_time, now - kBurstDuration) + delay, now + kMaxBatchDelay);
      // Blocking here, and not in the poller, keeps each single reply from waking the thread.
      co_await runtime_->yield_to_event_loop();
      if (runtime_->get_time() < send_time) {
        co_await wait_for_ready_tasks();
        std::this_thread::sleep_until(send_time);
        co_await runtime_->yield_to_event_loop();
      }
    }
  }

  bool take_inbox(Inbox& inbox) {
    const std::lock_guard lock(owner_.mutex_);
    std::swap(inbox, owner_.inbox_);
    owner_.idle_loop_ = inbox.empty() ? this : nullptr;
    return !inbox.empty();
  }

  // Empties `inbox`, and returns the number of peers that get a message.
  int start_calls(Inbox& inbox) {
    int peer_count = 0;
    ++batch_number_;
    for (auto& [sink, call] : inbox.calls) {
      PeerState& state = peers_[call.peer];
      ++state.pending_count;
      peer_count += std::exchange(state.last_batch_number, batch_number_) != batch_number_;
      client_.start_call(call.peer->address, call.method, std::move(call.payload), call.timeout,
                         [this, sink, peer = call.peer, index = call.call_index](auto payload) {
                           complete_call(*sink, *peer, {index, std::move(payload)});
                         });
    }
    for (RelayPeer* peer : inbox.watched_peers) peers_.try_emplace(peer);
    inbox.calls.clear();
    inbox.watched_peers.clear();
    schedule_publication();
    return peer_count;
  }

  void complete_call(ReplySink& sink, RelayPeer& peer, RelayReply reply) {
    --peers_[&peer].pending_count;
    // Before the reply, so that its receiver decides on the present state.
    if (!reply.payload || peer.unresponsive_since.load() != RelayPeer::kResponsive) {
      publish_unresponsive_time(peer, runtime_->get_time());
    }
    replies_[&sink].push_back(std::move(reply));
    reply_queued_.notify_all();
  }

  Task<> deliver_replies() {
    while (true) {
      co_await reply_queued_.wait();
      co_await wait_for_ready_tasks();
      for (auto& [sink, replies] : replies_) {
        if (!replies.empty()) sink->post_replies(replies);
      }
    }
  }

  void schedule_publication() {
    if (publication_timer_.is_pending() || peers_.empty()) return;
    runtime_->start_timer(
        publication_timer_, runtime_->get_time() + kResponsivenessInterval, [this] {
          const TimePoint now = runtime_->get_time();
          for (auto entry = peers_.begin(); entry != peers_.end();) {
            auto& [peer, state] = *entry;
            if (peer->is_watched.load() && peer->is_watched.exchange(false)) {
              state.watch_end_time = now + kWatchDuration;
            }
            const bool is_watched = now < state.watch_end_time &&
                                    peer->unresponsive_since.load() != RelayPeer::kResponsive;
            if (is_watched || state.pending_count > 0) {
              publish_unresponsive_time(*peer, now);
              ++entry;
            } else {
              peers_.erase(entry++);
            }
          }
          schedule_publication();
        });
  }

  void publish_unresponsive_time(RelayPeer& peer, TimePoint now) {
    const Duration silence = client_.get_unresponsive_duration(peer.address);
    const TimePoint start =
        silence < kResponsivenessInterval ? RelayPeer::kResponsive : now - silence;
    if (peer.unresponsive_since.load() != start) peer.unresponsive_since = start;
  }

  RelayThread& owner_;
  const std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create();
  RpcClient client_;
  const Duration message_interval_;
  std::uint64_t batch_number_ = 0;
  boost::unordered_flat_map<RelayPeer*, PeerState> peers_;  // Recently called or watched.
  boost::container::flat_map<ReplySink*, std::vector<RelayReply>> replies_;
  Notifier inbox_filled_;
  Notifier reply_queued_;
  Timer publication_timer_;
  TaskScope scope_;
};

RelayThread::RelayThread(RelayOptions options)
    : thread_([this, options = std::move(options)] {
        pin_thread(options.cpu);
        Loop(*this, options).run_until_stopped();
      }) {}

RelayThread::~RelayThread() {
  const std::lock_guard lock(mutex_);
  inbox_.is_stopping = true;
  wake_loop();
}

void RelayThread::post_calls(ReplySink& sink, std::vector<RelayCall>& calls) {
  const std::lock_guard lock(mutex_);
  for (RelayCall& call : calls) inbox_.calls.emplace_back(&sink, std::move(call));
  calls.clear();
  wake_loop();
}

void RelayThread::watch_peer(RelayPeer& peer) {
  if (peer.is_watched.load() || peer.is_watched.exchange(true)) return;
  const std::lock_guard lock(mutex_);
  inbox_.watched_peers.push_back(&peer);
  wake_loop();
}

void RelayThread::wake_loop() {
  if (Loop* loop = std::exchange(idle_loop_, nullptr)) loop->post_wakeup();
}

}  // namespace dodeca
