#include "rpc/relay_thread.h"

#include <queue>

#include "runtime/linux/thread_scheduling.h"

namespace dodeca {
namespace {

// The longest time for which a call is held back, unless its peer polls periodically.
constexpr Duration kMaxBatchDelay = 2ms;
// A thread that has sent little may exceed its rate for this long, so a light load is not delayed.
constexpr Duration kBurstDuration = 1ms;
// While peers poll periodically, the thread sends and reads at this interval.
constexpr Duration kTickInterval = 1ms;
// A message leaves at least this long before its peer's poll, unless the thread is late. One that
// misses the poll waits for the next.
constexpr Duration kMinSendLead = 1ms;
constexpr Duration kResponsivenessInterval = 5ms;
// A shorter silence is ordinary latency, and each change costs the calling threads a cache miss.
constexpr Duration kMinPublishedSilence = 15ms;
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
  struct HeldCall {
    std::uint32_t sink_index = 0;
    RelayCall call;
  };
  struct PeerState {
    Loop& loop;
    RelayPeer& peer;
    std::size_t pending_count = 0;  // Without the held calls.
    TimePoint watch_end_time;
    std::vector<HeldCall> held_calls;
    bool is_active = false;  // It is in active_peers_.
  };
  struct ScheduledSend {
    TimePoint time;
    PeerState* state = nullptr;
    bool operator<(const ScheduledSend& other) const { return time > other.time; }
  };
  struct SinkState {
    ReplySink* sink = nullptr;
    std::vector<RelayReply> replies;
  };

  Task<> send_batches() {
    Inbox inbox;
    TimePoint send_time = runtime_->get_time();
    while (true) {
      while (!take_inbox(inbox)) co_await inbox_filled_.wait();
      if (inbox.is_stopping) co_return;
      const TimePoint now = runtime_->get_time();
      hold_calls(inbox, now);
      const Duration delay = message_interval_ * start_due_calls(now);
      send_time = std::min(std::max(send_time, now - kBurstDuration) + delay, now + kMaxBatchDelay);
      // Blocking here, and not in the poller, keeps each single reply from waking the thread.
      co_await runtime_->yield_to_event_loop();
      const bool is_ticking = !sends_.empty();
      if (is_ticking) send_time = now + kTickInterval;
      if (runtime_->get_time() < send_time) {
        co_await wait_for_ready_tasks();
        std::this_thread::sleep_until(send_time);
        if (!is_ticking) co_await runtime_->yield_to_event_loop();
      }
    }
  }

  // Returns false if there is nothing to do until the inbox is filled.
  bool take_inbox(Inbox& inbox) {
    const std::lock_guard lock(owner_.mutex_);
    std::swap(inbox, owner_.inbox_);
    const bool is_idle = inbox.empty() && sends_.empty();
    owner_.idle_loop_ = is_idle ? this : nullptr;
    return !is_idle;
  }

  PeerState& get_peer_state(RelayPeer& peer) {
    if (peer.index >= peers_.size()) peers_.resize(peer.index + 1);
    std::unique_ptr<PeerState>& state = peers_[peer.index];
    if (!state) state = std::make_unique<PeerState>(*this, peer);
    return *state;
  }

  std::uint32_t get_sink_index(ReplySink* sink) {
    const std::size_t index = std::ranges::find(sinks_, sink, &SinkState::sink) - sinks_.begin();
    if (index == sinks_.size()) sinks_.push_back({sink});
    return index;
  }

  // Empties `inbox`. A call waits for the last tick before the next poll of its peer.
  void hold_calls(Inbox& inbox, TimePoint now) {
    for (auto& [sink, call] : inbox.calls) {
      PeerState& state = get_peer_state(*call.peer);
      if (state.held_calls.empty()) {
        const PollSchedule schedule = client_.get_send_schedule(state.peer.address);
        const TimePoint poll_time = schedule.get_next_poll_time(now + kMinSendLead);
        sends_.push({poll_time - kMinSendLead - kTickInterval, &state});
      }
      state.held_calls.push_back({get_sink_index(sink), std::move(call)});
    }
    for (RelayPeer* peer : inbox.watched_peers) activate_peer(get_peer_state(*peer));
    inbox.calls.clear();
    inbox.watched_peers.clear();
  }

  // Returns the number of peers that get a message.
  int start_due_calls(TimePoint now) {
    int peer_count = 0;
    for (; !sends_.empty() && sends_.top().time <= now; sends_.pop(), ++peer_count) {
      PeerState& state = *sends_.top().state;
      for (auto& [sink_index, call] : state.held_calls) {
        // The callback fits into a std::function without an allocation.
        client_.start_call(state.peer.address, call.method, std::move(call.payload), call.timeout,
                           [&state, sink_index, index = call.call_index](Result<Buffer> payload) {
                             state.loop.complete_call(state, sink_index,
                                                      {index, std::move(payload)});
                           });
      }
      state.pending_count += state.held_calls.size();
      state.held_calls.clear();
      activate_peer(state);
    }
    return peer_count;
  }

  void complete_call(PeerState& state, std::uint32_t sink_index, RelayReply&& reply) {
    --state.pending_count;
    // Before the reply, so that its receiver decides on the present state.
    if (!reply.payload || state.peer.unresponsive_since.load() != RelayPeer::kResponsive) {
      publish_unresponsive_time(state.peer, runtime_->get_time());
    }
    sinks_[sink_index].replies.push_back(std::move(reply));
    reply_queued_.notify_all();
  }

  Task<> deliver_replies() {
    while (true) {
      co_await reply_queued_.wait();
      co_await wait_for_ready_tasks();
      for (auto& [sink, replies] : sinks_) {
        if (!replies.empty()) sink->post_replies(replies);
      }
    }
  }

  void activate_peer(PeerState& state) {
    if (!std::exchange(state.is_active, true)) active_peers_.push_back(&state);
    schedule_publication();
  }

  void schedule_publication() {
    if (publication_timer_.is_pending() || active_peers_.empty()) return;
    runtime_->start_timer(
        publication_timer_, runtime_->get_time() + kResponsivenessInterval, [this] {
          const TimePoint now = runtime_->get_time();
          std::erase_if(active_peers_,
                        [&](PeerState* state) { return !refresh_peer(*state, now); });
          schedule_publication();
        });
  }

  // Returns whether the peer stays active.
  bool refresh_peer(PeerState& state, TimePoint now) {
    RelayPeer& peer = state.peer;
    if (peer.is_watched.load() && peer.is_watched.exchange(false)) {
      state.watch_end_time = now + kWatchDuration;
    }
    const bool is_watched =
        now < state.watch_end_time && peer.unresponsive_since.load() != RelayPeer::kResponsive;
    state.is_active = is_watched || state.pending_count > 0;
    if (state.is_active) publish_unresponsive_time(peer, now);
    return state.is_active;
  }

  void publish_unresponsive_time(RelayPeer& peer, TimePoint now) {
    const Duration silence = client_.get_unresponsive_duration(peer.address);
    const TimePoint start = silence < kMinPublishedSilence ? RelayPeer::kResponsive : now - silence;
    if (peer.unresponsive_since.load() != start) peer.unresponsive_since = start;
  }

  RelayThread& owner_;
  const std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create();
  RpcClient client_;
  const Duration message_interval_;
  std::vector<std::unique_ptr<PeerState>> peers_;  // By RelayPeer::index.
  std::vector<PeerState*> active_peers_;           // Recently called or watched.
  std::priority_queue<ScheduledSend> sends_;       // One for each peer with held calls.
  std::vector<SinkState> sinks_;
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
