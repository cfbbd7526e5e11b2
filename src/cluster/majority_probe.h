#pragma once

#include "cluster/attempt_query.h"
#include "cluster/cluster_clock.h"
#include "cluster/map_subscription.h"

namespace dodeca {

// Proves that a quorum of the monitors was reachable after a call began, and has received its
// announcement. Each call takes the next sequence number, and a probe answers for the numbers taken
// before it was sent. The calls of one event-loop iteration share a probe. It goes to the fastest
// quorum, and to the other voters if that is late. Each voter has only a few probes pending, so a
// frozen monitor accumulates no requests.
class MajorityProbe {
 public:
  // `rpc_client` must be destroyed together with the probe.
  MajorityProbe(Runtime& runtime, RpcClient& rpc_client, MapHistory& history,
                MapSubscription& subscription, ClusterClock& clock)
      : runtime_(runtime),
        rpc_client_(rpc_client),
        history_(history),
        subscription_(subscription),
        clock_(clock) {}

  Task<Status> wait_for_majority(TimePoint deadline, std::optional<KeyHash> announcement);
  // Adds `query` to the next probes, but starts none. A quorum has answered it once wait_for_quorum
  // succeeds for its sequence_number. It may be submitted again or destroyed at any time.
  void submit_query(AttemptQuery& query);
  Task<Status> wait_for_quorum(std::uint64_t sequence_number, TimePoint deadline);
  // Returns the latest time after which a quorum is known to have answered.
  std::optional<TimePoint> get_confirmed_time() const { return confirmed_time_; }
  // Returns the feed_end of the latest reply of each voter that has sent one.
  std::vector<FeedCursor> list_feed_cursors() const;
  Epoch get_highest_epoch() const { return highest_epoch_; }  // Of all replies.
  void clear_highest_epoch() { highest_epoch_ = 0; }

 private:
  struct VoterState {
    std::uint64_t sent_sequence_number = 0;  // 0 after a failure.
    std::uint64_t answered_sequence_number = 0;
    std::uint64_t quorum_sequence_number = 0;  // The last one that it answered before a quorum had.
    bool is_recovered = false;
    FeedCursor feed_end;
    int pending_count = 0;
    Timer retry_timer;
  };
  // Lives in the frame of its call.
  struct Announcement : UnlinkingListHook {
    std::uint64_t sequence_number = 0;
    KeyHash key_hash = 0;
  };

  void broadcast_retries();
  void send_probes();
  bool try_send_probe(const MonitorInfo& monitor, VoterState& voter);
  ProbeRequest make_request(const VoterState& voter) const;
  void handle_reply(MonitorId id, std::uint64_t sequence_number, TimePoint send_time,
                    const Result<ProbeResponse>& reply);
  bool has_quorum(std::uint64_t sequence_number);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MapHistory& history_;
  MapSubscription& subscription_;
  ClusterClock& clock_;
  std::map<MonitorId, VoterState> voters_;
  std::uint64_t last_sequence_number_ = 0;
  std::uint64_t confirmed_sequence_number_ = 0;
  std::uint64_t hedged_sequence_number_ = 0;  // Until it is confirmed, probes go to all voters.
  Timer hedge_timer_;
  const std::uint64_t random_ = runtime_.generate_random();
  UnlinkingList<Announcement> announcements_;
  UnlinkingList<AttemptQuery> queries_;      // By ascending sequence number.
  std::uint64_t retry_sequence_number_ = 0;  // Of the last query of a retry.
  TimePoint broadcast_deadline_ = TimePoint::min();
  TimePoint last_deadline_;
  std::optional<TimePoint> confirmed_time_;
  Epoch highest_epoch_ = 0;
  Notifier confirmed_;
};

}  // namespace dodeca
