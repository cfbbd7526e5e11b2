#pragma once

#include <array>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// Finds the nodes that reply long after the rounds of this thread have ended without them, so that
// reads can avoid them. It compares a node with its peers in the same round, so a load that slows
// all of them makes none slow. It performs no I/O.
class LateReplyTracker {
 public:
  struct Deadline {
    TimePoint time = kNoDeadline;  // A later reply is late.
    bool is_write = false;
  };

  // For the requests of a round with these times.
  static Deadline compute_deadline(TimePoint start_time, TimePoint end_time, bool is_write);

  // A round has ended while its request to `node` was pending.
  void record_pending_request(NodeId node, Deadline deadline);
  // Such a request has completed or failed.
  void record_reply(NodeId node, Deadline deadline, TimePoint now);

  bool is_slow(NodeId node, TimePoint now) const;
  // Returns whether a read should also ask the slow `node`, to find out whether it still is.
  bool try_begin_probe(NodeId node, TimePoint now);

 private:
  struct NodeState {
    // The earliest since the last reply, by is_write: a node with slow syncs answers reads at once.
    std::array<TimePoint, 2> reply_deadlines{kNoDeadline, kNoDeadline};
    TimePoint hold_start_time;
    TimePoint hold_end_time = TimePoint::min();
    TimePoint repeated_hold_end_time = TimePoint::min();  // Set by a second stall during a hold.
    bool is_last_reply_late = false;
    TimePoint next_probe_time = TimePoint::min();
  };

  NodeState& get_state(NodeId node);

  std::vector<NodeState> nodes_;  // By node id.
};

}  // namespace dodeca
