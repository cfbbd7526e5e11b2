#pragma once

#include "map/cluster_map.h"

namespace dodeca {

// The failures of one node since it was last up for a whole stable_duration. A failure is a restart
// or the end of being up. A lease or a new disk clears the history, because it means a repair.
class FailureHistory {
 public:
  static constexpr int kMinFlappingCount = 3;
  static constexpr Duration kMaxTimelyDelay = 1s;

  // Call after each change of the map. `is_timely` says that the change was proposed within
  // kMaxTimelyDelay of now, by the wall clocks of its leader and of this monitor.
  void observe_node(const NodeInfo& node, TimePoint now, Duration stable_duration, bool is_timely);
  // A follower or a replay of the log applies a change late, which lengthens an outage or shortens
  // an uptime, and would start a rebuild early. Subtracts the bound of that error, or clears the
  // history if there is none. So a wrong wall clock only clears it.
  void discount_delays();
  void clear_failures();

  // False once the node has been up, or down, for `stable_duration`.
  bool is_flapping(TimePoint now, Duration stable_duration) const {
    return failure_count_ >= kMinFlappingCount && now - change_time_ < stable_duration;
  }
  // Returns for how long a flapping node was down or catching up before its last failure, which its
  // rebuild timers count. Returns zero for any other node.
  Duration get_earlier_downtime() const {
    return failure_count_ >= kMinFlappingCount ? earlier_downtime_ : 0s;
  }
  // Returns whether the node keeps restarting before it has caught up, and has used up `timeout`.
  bool is_in_crash_loop(Duration timeout) const {
    return unfinished_start_count_ >= kMinFlappingCount && get_earlier_downtime() >= timeout;
  }

 private:
  void end_outage(TimePoint now);

  bool was_up_ = false;
  Epoch start_epoch_ = 0;
  DiskId disk_id_{};
  TimePoint change_time_;  // Of was_up_ or start_epoch_.
  int failure_count_ = 0;
  int unfinished_start_count_ = 0;  // Since the node had last caught up.
  TimePoint failure_time_;          // Of the last one that was counted.
  std::optional<TimePoint> outage_start_time_;
  Duration earlier_downtime_{};
  // The bound of the error of earlier_downtime_. Empty if the delays may have had any effect.
  std::optional<Duration> max_error_ = 0s;
};

}  // namespace dodeca
