#include "rpc/relay_sender.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

// Each change of the published silence costs the calling threads a cache miss.
constexpr Duration kMinPublishedSilence = 15ms;
constexpr Duration kResponsivenessInterval = 5ms;
// How long a silent peer is probed after a calling thread has last asked about it.
constexpr Duration kWatchDuration = 10s;

}  // namespace

RelaySender::RelaySender(Runtime& runtime, ClusterCredentials credentials,
                         std::uint32_t source_host, int max_message_rate, ReplyHandler handle_reply)
    : runtime_(runtime),
      handle_reply_(std::move(handle_reply)),
      pacer_(max_message_rate),
      client_(runtime, std::move(credentials), source_host) {}

void RelaySender::add_call(RelayCall call, TimePoint now) {
  if (!is_pacing(now)) return send_call(call, now);
  count_rare_path("relay delays a call");
  delayed_calls_.push_back(std::move(call));
}

TimePoint RelaySender::send_delayed_calls(TimePoint now) {
  for (RelayCall& call : delayed_calls_) send_call(call, now);
  delayed_calls_.clear();
  return now + std::max(pacer_.get_delay(now), kMinSendInterval);
}

void RelaySender::watch_peer(RelayPeer& peer) {
  get_state(peer);
  schedule_publication();
}

RelaySender::PeerState& RelaySender::get_state(RelayPeer& peer) {
  PeerState*& state = states_by_peer_[&peer];
  if (state == nullptr) state = &states_.emplace_back(*this, peer);
  return *state;
}

// Calls with the same `now` are of one iteration of the event loop, and share a message.
void RelaySender::send_call(RelayCall& call, TimePoint now) {
  PeerState& state = get_state(*call.peer);
  if (std::exchange(state.send_time, now) != now) pacer_.record_message(now);
  if (!state.unanswered_send_time) state.unanswered_send_time = now;
  if (state.pending_count++ == 0) state.activity_time = now;
  if (!call.payload.empty()) __builtin_prefetch(call.payload.front().data());
  // These captures fit a std::function without an allocation.
  client_.start_call(state.peer.address, call.method, std::move(call.payload), call.timeout,
                     [&state, id = call.id](Result<Buffer> payload) {
                       state.sender.complete_call(state, id, std::move(payload));
                     });
  schedule_publication();
}

void RelaySender::complete_call(PeerState& state, RelayCallId id, Result<Buffer> payload) {
  --state.pending_count;
  if (const auto send_time = std::exchange(state.unanswered_send_time, {}); send_time && payload) {
    state.activity_time = runtime_.get_time();
    pacer_.record_latency(state.activity_time - *send_time);
  }
  // Before the reply, so that its receiver decides on the present state.
  if (!payload || state.peer.unresponsive_since.load() != RelayPeer::kResponsive) {
    publish_unresponsive_time(state.peer);
  }
  handle_reply_(id, std::move(payload));
}

void RelaySender::schedule_publication() {
  if (publication_timer_.is_pending()) return;
  runtime_.start_timer(publication_timer_, runtime_.get_time() + kResponsivenessInterval,
                       [this] { publish_unresponsive_times(); });
}

void RelaySender::publish_unresponsive_times() {
  const TimePoint now = runtime_.get_time();
  for (PeerState& state : states_) {
    RelayPeer& peer = state.peer;
    if (peer.is_watched.load() && peer.is_watched.exchange(false)) {
      state.watch_end_time = now + kWatchDuration;
    }
    const bool is_watched =
        now < state.watch_end_time && peer.unresponsive_since.load() != RelayPeer::kResponsive;
    if (!is_watched && state.pending_count == 0) continue;
    if (is_watched || now - state.activity_time >= kMinPublishedSilence)
      publish_unresponsive_time(peer);
    schedule_publication();
  }
}

void RelaySender::publish_unresponsive_time(RelayPeer& peer) {
  const Duration silence = client_.get_unresponsive_duration(peer.address);
  const TimePoint start =
      silence < kMinPublishedSilence ? RelayPeer::kResponsive : runtime_.get_time() - silence;
  if (peer.unresponsive_since.load() != start) peer.unresponsive_since = start;
}

}  // namespace dodeca
