#include "cluster/late_reply_tracker.h"

#include <algorithm>

#include "common/check.h"

namespace dodeca {
namespace {

constexpr Duration kReadMargin = 30ms;
// Every write has two replies after its quorum, and the syncs of healthy hard disks vary widely.
constexpr Duration kWriteMargin = 500ms;
// A node is avoided for this multiple of a reply's delay beyond its deadline. After a single
// stall, a prompt reply ends that earlier.
constexpr int kHoldFactor = 20;
constexpr Duration kMaxHoldTime = 10s;
constexpr Duration kProbeInterval = 100ms;

}  // namespace

LateReplyTracker::Deadline LateReplyTracker::compute_deadline(TimePoint start_time,
                                                              TimePoint end_time, bool is_write) {
  return {end_time + (end_time - start_time) + (is_write ? kWriteMargin : kReadMargin), is_write};
}

void LateReplyTracker::record_pending_request(NodeId node, Deadline deadline) {
  TimePoint& earliest_time = get_state(node).reply_deadlines[deadline.is_write];
  earliest_time = std::min(earliest_time, deadline.time);
}

void LateReplyTracker::record_reply(NodeId node, Deadline deadline, TimePoint now) {
  NodeState& state = get_state(node);
  state.reply_deadlines[deadline.is_write] = kNoDeadline;
  state.is_last_reply_late = now > deadline.time;
  if (!state.is_last_reply_late) return;
  if (now >= state.hold_end_time) state.hold_start_time = now;
  const TimePoint end_time = now + std::min(kHoldFactor * (now - deadline.time), kMaxHoldTime);
  state.hold_end_time = std::max(state.hold_end_time, end_time);
  // The replies of one stall all have deadlines before its end.
  if (deadline.time > state.hold_start_time) state.repeated_hold_end_time = state.hold_end_time;
}

bool LateReplyTracker::is_slow(NodeId node, TimePoint now) const {
  if (to_integer(node) >= nodes_.size()) return false;
  const NodeState& state = nodes_[to_integer(node)];
  return now > std::ranges::min(state.reply_deadlines) ||
         now < (state.is_last_reply_late ? state.hold_end_time : state.repeated_hold_end_time);
}

bool LateReplyTracker::try_begin_probe(NodeId node, TimePoint now) {
  NodeState& state = get_state(node);
  if (now < state.next_probe_time) return false;
  state.next_probe_time = now + kProbeInterval;
  return true;
}

LateReplyTracker::NodeState& LateReplyTracker::get_state(NodeId node) {
  DODECA_CHECK(node != kNoNode);
  if (to_integer(node) >= nodes_.size()) nodes_.resize(to_integer(node) + 1);
  return nodes_[to_integer(node)];
}

}  // namespace dodeca
