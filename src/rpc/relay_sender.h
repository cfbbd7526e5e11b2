#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/message_pacer.h"
#include "rpc/shared_connections.h"

namespace dodeca {

// Owns the connections to one thread's share of the peers. It makes the calls of all threads on
// them, in shared messages, and publishes each peer's silence.
class RelaySender {
 public:
  // The resolution of the timers. A call is sent at once instead of after a shorter delay.
  static constexpr Duration kMinSendInterval = 1ms;

  using ReplyHandler = std::function<void(RelayCallId, Result<Buffer>)>;

  RelaySender(Runtime& runtime, ClusterCredentials credentials, std::uint32_t source_host,
              int max_message_rate, ReplyHandler handle_reply);
  RelaySender(const RelaySender&) = delete;
  RelaySender& operator=(const RelaySender&) = delete;

  // Calls to one peer are sent in order. The reply handler never runs inside this function.
  void add_call(RelayCall call, TimePoint now);
  // Returns whether calls are being delayed. The owner then calls send_delayed_calls.
  bool is_pacing(TimePoint now) const {
    return !delayed_calls_.empty() || pacer_.get_delay(now) >= kMinSendInterval;
  }
  // Returns when to call it again.
  TimePoint send_delayed_calls(TimePoint now);
  // Refreshes the silence of `peer` for a while, also without calls.
  void watch_peer(RelayPeer& peer);

 private:
  struct PeerState {
    RelaySender& sender;
    RelayPeer& peer;
    TimePoint send_time = TimePoint::min();         // Of the last message.
    std::size_t pending_count = 0;                  // Of the sent calls.
    std::optional<TimePoint> unanswered_send_time;  // Of the first message since the last reply.
    TimePoint activity_time = TimePoint();          // No unpublished silence began before it.
    TimePoint watch_end_time = TimePoint::min();
  };

  PeerState& get_state(RelayPeer& peer);
  void send_call(RelayCall& call, TimePoint now);
  void complete_call(PeerState& state, RelayCallId id, Result<Buffer> payload);
  void schedule_publication();
  void publish_unresponsive_times();
  void publish_unresponsive_time(RelayPeer& peer);

  Runtime& runtime_;
  const ReplyHandler handle_reply_;
  MessagePacer pacer_;
  std::deque<PeerState> states_;
  boost::unordered_flat_map<const RelayPeer*, PeerState*> states_by_peer_;
  std::vector<RelayCall> delayed_calls_;
  RpcClient client_;
  Timer publication_timer_;
};

}  // namespace dodeca
