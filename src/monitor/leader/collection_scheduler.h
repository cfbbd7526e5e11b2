#pragma once

#include "monitor/leader/early_horizon_scheduler.h"

namespace dodeca {

// Advances the write horizon and the epoch ages, runs the checkpoints of the groups that have
// garbage, and removes the marks of abandoned bucket deletions.
class CollectionScheduler {
 public:
  CollectionScheduler(const LeaderContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  void append_commands(std::vector<Command>& commands);
  // Returns the running attempts of the groups in which `node` owns a slot.
  std::vector<CheckpointAttempt> get_attempts(NodeId node) const;

 private:
  struct Attempt {
    GroupCheckpoint checkpoint;
    TimePoint deadline;
  };

  bool is_horizon_due() const;
  bool can_run_checkpoint(GroupId group) const;
  bool have_owners_marked(const CheckpointAttempt& attempt) const;
  void finish_attempts(std::vector<Command>& commands);
  void start_attempts();
  void expire_bucket_marks(std::vector<Command>& commands);

  const LeaderContext& context_;
  const FailureDetector& detector_;
  EarlyHorizonScheduler early_horizons_{context_, detector_};
  TimePoint next_run_time_;
  std::map<GroupId, Attempt> attempts_;
  GroupId last_started_group_{};  // Groups take turns, so that a failing one starves no other.
  std::map<Epoch, TimePoint> mark_deadlines_;
};

}  // namespace dodeca
