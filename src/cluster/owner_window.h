#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/result.h"
#include "common/time.h"

namespace dodeca {

// Each lane has its own pending cost, so that neither kind of write starves the other.
enum class WriteLane : std::uint8_t { kSmall, kStreamed };

// A request's share of an owner's window.
struct WriteCharge {
  static constexpr std::uint64_t kRequestOverheadBytes = 8 << 10;

  WriteLane lane = WriteLane::kSmall;
  std::uint64_t cost = kRequestOverheadBytes;
};

// Moving averages over the writes of one thread.
struct WriteLatencies {
  Duration round{};   // From the requests of a round to its quorum.
  Duration credit{};  // The wait for credit before a round.
};

// The write requests that one thread has pending on one owner, and how that owner keeps pace with
// the quorums. It performs no I/O. journal/flow-control.md explains the states.
class OwnerWindow {
 public:
  enum class State : std::uint8_t {
    kKeepingUp,
    kObserved,  // It has fallen behind. Writers ignore it for one sample, which measures its speed.
    kPacing,    // Writers wait while its window is full.
    kSlow,      // It misses the writes for which its window has no space.
  };

  static constexpr std::uint64_t kMinWindow = 1 << 20;
  static constexpr std::uint64_t kMaxWindow = 8 << 20;

  void record_send(WriteCharge charge, TimePoint now);
  // `error_code` is empty after a success.
  void record_reply(WriteCharge charge, std::optional<ErrorCode> error_code, Duration latency,
                    TimePoint now, const WriteLatencies& latencies);
  // A round in which this owner has a slot has reached its quorum, with or without the owner.
  void record_quorum(WriteCharge charge, Duration latency, TimePoint now,
                     const WriteLatencies& latencies);
  // Such a round has sent no request to this owner.
  void record_omission(TimePoint now);
  // A writer has waited for this owner for `duration`, and still does.
  void record_wait(Duration duration, TimePoint now, const WriteLatencies& latencies);
  // Writes of `waiting_cost` in total wait for this owner, the oldest since `duration`.
  void record_wait_queue(std::uint64_t waiting_cost, Duration duration, TimePoint now);
  // The leader has found the owner to be a slow member.
  void confirm_delay(TimePoint now);
  // Covers the time between the grant of credit and the send.
  void reserve_credit(WriteCharge charge) { get_pending_cost(charge.lane) += charge.cost; }
  void release_credit(WriteCharge charge) { get_pending_cost(charge.lane) -= charge.cost; }

  // Whether writers wait for it although their quorums do not need it.
  bool is_pacing(TimePoint now) const;
  bool is_full(WriteLane lane) const { return get_pending_cost(lane) >= window_; }
  // Whether a write that does not need this owner leaves it out.
  bool is_overflowing(WriteLane lane, TimePoint now) const {
    return get_pending_cost(lane) >= 2 * (state_ == State::kSlow ? window_ : kMaxWindow) &&
           !is_pacing(now);
  }
  // How long requests have been pending or have failed without any success.
  Duration get_stall_duration(TimePoint now) const;
  // Whether it has been slow for several samples, up to a recent one.
  bool is_persistently_slow(TimePoint now) const;
  // Whether rounds have left it out for some time, up to a recent one.
  bool is_persistently_omitted(TimePoint now) const;

 private:
  struct Sample {
    TimePoint start_time;
    std::uint64_t completed_cost = 0;  // By the owner.
    std::uint64_t quorum_cost = 0;
    // What the quorums completed before the sample, while the owner worked on its first batch.
    std::uint64_t earlier_quorum_cost = 0;
    Duration max_gap{};      // Between two completions.
    Duration max_latency{};  // Of a round, with the average wait for credit.
    bool has_rejection = false;
  };

  std::uint64_t& get_pending_cost(WriteLane lane) { return pending_costs_[static_cast<int>(lane)]; }
  std::uint64_t get_pending_cost(WriteLane lane) const {
    return pending_costs_[static_cast<int>(lane)];
  }
  std::uint64_t get_total_cost() const { return pending_costs_[0] + pending_costs_[1]; }
  // Whether its latency comes from a fault instead of a backlog, so that no wait would shorten it.
  bool is_delayed(TimePoint now) const { return now < delayed_until_; }
  void detect_delay(Duration latency, TimePoint now, const WriteLatencies& latencies);
  void mark_behind(TimePoint now);
  // Stops the waits for an owner that is still behind, after a wait timeout or two slow samples.
  void abort_pacing(TimePoint now);
  void enter_state(State state, TimePoint now);
  Duration get_sample_duration(TimePoint now, const WriteLatencies& latencies) const;
  bool needs_early_pacing() const;
  void finish_due_sample(TimePoint now, const WriteLatencies& latencies);
  State select_next_state(TimePoint now, bool keeps_pace) const;

  State state_ = State::kKeepingUp;
  TimePoint state_time_;
  std::array<std::uint64_t, 2> pending_costs_{};
  std::uint64_t window_ = kMaxWindow;
  TimePoint progress_time_;
  std::uint64_t unmatched_quorum_cost_ = 0;  // Since progress_time_.
  Duration max_unmatched_round_latency_{};   // Likewise.
  bool has_failed_ = false;                  // The last reply was an error.
  TimePoint behind_time_;                    // The last sign that the owner is behind.
  // An observed owner whose pending cost stays below this has a high latency, but keeps up.
  std::uint64_t tolerated_cost_ = 0;
  bool has_kept_pace_ = true;  // In the previous sample.
  Sample sample_;
  Duration recent_gap_{};  // The maximum of Sample::max_gap, halved after each sample.
  // Of the last sample in which the owner did not pace the writers.
  double unpaced_rate_ = 0;     // Of the quorums, in cost per second.
  double relative_speed_ = 1;   // The owner's share of that.
  Duration unpaced_latency_{};  // Of a round with its wait for credit.
  Duration max_unpaced_latency_{};
  double max_unpaced_cost_ = 0;  // An upper bound of the writes that were in progress at once.
  TimePoint last_abort_time_ = TimePoint::min();
  TimePoint slow_until_ = TimePoint::min();
  Duration last_latency_{};        // Of a successful reply.
  bool has_latency_step_ = false;  // Since the last prompt reply.
  TimePoint delayed_until_ = TimePoint::min();
  // Of the last series of omissions.
  TimePoint first_omission_time_;
  TimePoint last_omission_time_ = TimePoint::min();
  bool has_progress_between_omissions_ = false;
};

}  // namespace dodeca
