#pragma once

#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// Finds the nodes that reply long after the rounds of this thread have ended without them, so that
// reads can avoid them. It compares a node with its peers in the same round, so a load that slows
// all of them makes none slow. It performs no I/O.
class LateReplyTracker {
 public:
  // Returns the time after which a reply to a round with these times is late.
  static TimePoint compute_deadline(TimePoint start_time, TimePoint end_time, bool is_write);

  // A round has ended while its request to `node` was pending.
  void record_pending_request(NodeId node, TimePoint deadline);
  // Such a request has completed or failed.
  void record_reply(NodeId node, TimePoint deadline, TimePoint now);

  bool is_slow(NodeId node, TimePoint now) const;
  // Returns whether a read should also ask the slow `node`, to find out whether it still is.
  bool try_begin_probe(NodeId node, TimePoint now);

 private:
  struct NodeState {
    TimePoint reply_deadline = kNoDeadline;  // The earliest one since the last reply.
    TimePoint slow_until = TimePoint::min();
    TimePoint next_probe_time = TimePoint::min();
  };

  NodeState& get_state(NodeId node);

  std::vector<NodeState> nodes_;  // By node id.
};

}  // namespace dodeca
