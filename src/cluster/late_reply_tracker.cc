#include "cluster/late_reply_tracker.h"

#include <algorithm>

#include "common/check.h"

namespace dodeca {
namespace {

constexpr Duration kReadMargin = 30ms;
// Every write has two replies after its quorum, and the syncs of healthy hard disks vary widely.
constexpr Duration kWriteMargin = 500ms;
// A node is avoided for this multiple of a reply's delay beyond its deadline.
constexpr int kHoldFactor = 20;
constexpr Duration kMaxHoldTime = 10s;
constexpr Duration kProbeInterval = 100ms;

}  // namespace

TimePoint LateReplyTracker::compute_deadline(TimePoint start_time, TimePoint end_time,
                                             bool is_write) {
  return end_time + (end_time - start_time) + (is_write ? kWriteMargin : kReadMargin);
}

void LateReplyTracker::record_pending_request(NodeId node, TimePoint deadline) {
  NodeState& state = get_state(node);
  state.reply_deadline = std::min(state.reply_deadline, deadline);
}

void LateReplyTracker::record_reply(NodeId node, TimePoint deadline, TimePoint now) {
  NodeState& state = get_state(node);
  state.reply_deadline = kNoDeadline;
  if (now <= deadline) return;
  state.slow_until =
      std::max(state.slow_until, now + std::min(kHoldFactor * (now - deadline), kMaxHoldTime));
}

bool LateReplyTracker::is_slow(NodeId node, TimePoint now) const {
  if (to_integer(node) >= nodes_.size()) return false;
  const NodeState& state = nodes_[to_integer(node)];
  return now > state.reply_deadline || now < state.slow_until;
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
