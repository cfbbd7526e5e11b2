#pragma once

#include "cluster/map_subscription.h"

namespace dodeca {

// Proves that a quorum of the monitors was reachable after a call began. Each call takes the next
// sequence number, and a probe answers for the numbers taken before it was sent. Each voter has at
// most one probe pending, so a call waits for at most two round trips to the fastest quorum, and a
// frozen monitor accumulates no requests.
class MajorityProbe {
 public:
  // `rpc_client` must be destroyed together with the probe.
  MajorityProbe(Runtime& runtime, RpcClient& rpc_client, MapHistory& history,
                MapSubscription& subscription)
      : runtime_(runtime),
        rpc_client_(rpc_client),
        history_(history),
        subscription_(subscription) {}

  Task<Status> wait_for_majority(TimePoint deadline);
  // The two steps of wait_for_majority. The first returns the sequence number, and requires a map.
  std::uint64_t start_probe(TimePoint deadline);
  // No probe that was sent before this call answers for the result.
  std::uint64_t get_next_sequence_number() const { return last_sequence_number_ + 1; }
  Task<bool> wait_for_probe(std::uint64_t sequence_number, TimePoint deadline);
  // Returns an upper bound of the epochs that were committed before start_probe, if the replies
  // prove one. Requires: wait_for_probe has returned true for `sequence_number`.
  std::optional<Epoch> find_max_committed_epoch(std::uint64_t sequence_number) const {
    if (unapplied_sequence_number_ >= sequence_number) return std::nullopt;
    return highest_epoch_;
  }
  // Returns the latest time after which a quorum is known to have answered.
  std::optional<TimePoint> get_confirmed_time() const { return confirmed_time_; }
  Epoch get_highest_epoch() const { return highest_epoch_; }  // Of all replies.

 private:
  struct VoterState {
    std::uint64_t answered_sequence_number = 0;
    bool is_recovered = false;
    bool is_busy = false;  // A probe or `retry_timer` is pending.
    Timer retry_timer;
  };

  void send_probes();
  void handle_reply(MonitorId id, std::uint64_t sequence_number,
                    const Result<ProbeResponse>& reply);
  bool has_quorum(std::uint64_t sequence_number);

  Runtime& runtime_;
  RpcClient& rpc_client_;
  MapHistory& history_;
  MapSubscription& subscription_;
  std::map<MonitorId, VoterState> voters_;
  std::uint64_t last_sequence_number_ = 0;
  std::uint64_t confirmed_sequence_number_ = 0;
  std::uint64_t unapplied_sequence_number_ = 0;  // The highest with has_unapplied_entries.
  TimePoint last_deadline_;
  std::optional<TimePoint> confirmed_time_;
  Epoch highest_epoch_ = 0;
  Notifier confirmed_;
};

}  // namespace dodeca
