#pragma once

#include "raft/log.h"
#include "raft/message.h"
#include "raft/timing.h"

namespace dodeca::raft {

// What a leader knows about one follower in one term, and what it sends to it next.
//
// The leader probes with empty appends until the follower accepts one, then pipelines batches of
// entries. Nothing is retransmitted on a timeout: after a loss, the follower rejects a heartbeat.
class FollowerProgress {
 public:
  explicit FollowerProgress(LogIndex next_index) : next_index_(next_index) {}

  void handle_tick();
  void handle_reply(const AppendReply& reply, bool is_recovering, const Log& log);
  // Returns whether the leader must append, at `entry_index`, a start entry for the recovering
  // process `boot_id` that sent `reply`.
  bool claim_start_entry(BootId boot_id, const AppendReply& reply, LogIndex entry_index);
  // Returns the next message to send, if any. Call it until it returns nothing.
  std::optional<Message::Body> take_request(const Log& log, LogIndex commit_index,
                                            std::uint64_t round);

  Acknowledgement get_match_index() const { return match_index_; }
  Acknowledgement get_acknowledged_round() const { return acknowledged_round_; }
  // The follower is recovered and has replied within an election timeout.
  bool is_active() const { return !is_recovering_ && missed_ticks_ < kMaxElectionTicks; }

 private:
  void start_probing(LogIndex next_index);
  std::vector<LogEntry> take_batch(const Log& log);

  LogIndex next_index_;
  Acknowledgement match_index_;
  Acknowledgement acknowledged_round_;
  std::vector<LogIndex> unacknowledged_batches_;  // The last index of each.
  LogIndex sent_commit_index_ = 0;
  std::uint64_t sent_round_ = 0;
  std::optional<BootId> started_boot_id_;
  LogIndex start_entry_index_ = 0;
  int missed_ticks_ = 0;
  int snapshot_retry_ticks_ = 0;
  bool is_recovering_ = true;
  bool is_probing_ = true;
  bool is_probe_due_ = true;
  bool is_snapshot_due_ = false;
};

}  // namespace dodeca::raft
