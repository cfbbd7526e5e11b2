#pragma once

#include <deque>

#include "monitor/leader/failure_detector.h"

namespace dodeca {

// Advances the write horizon of each group that has garbage and no room for writes. Only a write
// that has not advanced for kOutOfSpaceDuration, or that has no blocks and is as old, fails by it.
class EarlyHorizonScheduler {
 public:
  EarlyHorizonScheduler(const LeaderContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // Appends the commands for at most `max_group_count` groups. Call it periodically.
  void append_commands(std::vector<Command>& commands, std::size_t max_group_count);

 private:
  struct EpochSample {
    TimePoint time;
    Epoch epoch = 0;
  };

  // Returns an epoch that the map had reached kOutOfSpaceDuration ago, or 0.
  Epoch update_aged_epoch();
  bool is_out_of_space(NodeId node) const;
  bool needs_early_horizon(GroupId group) const;

  const LeaderContext& context_;
  const FailureDetector& detector_;
  std::deque<EpochSample> samples_;
  Epoch aged_epoch_ = 0;
};

}  // namespace dodeca
