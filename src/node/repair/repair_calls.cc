#include "node/repair/repair_calls.h"

namespace dodeca {
namespace {

// A reply is late after this multiple of the median latency, plus kLateMargin.
constexpr int kLateFactor = 3;
// Covers the pauses of a source's scheduler, and a few seeks.
constexpr Duration kLateMargin = 200ms;

}  // namespace

RepairCalls::~RepairCalls() {
  window_.record_batch(start_time_, last_latency_ ? reserved_bytes_ : 0);
  if (pending_.calls.empty()) return;
  report_late_calls();
  window_.abandoned_calls_.spawn(await_abandoned_calls(window_, std::move(pending_), reply_bytes_));
}

void RepairCalls::add_call(std::size_t label, NodeId node,
                           const Future<Result<GetPiecesResponse>>& call) {
  std::vector<int>& counts = window_.pending_call_counts_;
  counts.resize(std::max<std::size_t>(counts.size(), to_integer(node) + 1));
  ++counts[to_integer(node)];
  pending_.calls[label] = {node, window_.runtime_.get_time()};
  pending_.replies.add_call(label, call);
}

Task<std::optional<RepairCalls::Reply>> RepairCalls::receive_reply(TimePoint deadline) {
  std::optional<Reply> reply = co_await pending_.replies.receive_reply(window_.runtime_, deadline);
  if (!reply) {
    report_late_calls();
    co_return reply;
  }
  const Call call = finish_call(window_, pending_, reply->first);
  const Duration latency = window_.runtime_.get_time() - call.start_time;
  if (reply->second) {
    last_latency_ = latency;
    window_.last_answered_call_time_ = std::max(window_.last_answered_call_time_, call.start_time);
    window_.last_answering_node_ = call.node;
    window_.latencies_.push_back(latency);
  }
  co_return reply;
}

Duration RepairCalls::get_expected_latency() const {
  return last_latency_ ? *last_latency_ : 2 * window_.get_median_latency();
}

// Later batches must avoid a slow peer before its reply has arrived.
void RepairCalls::report_late_calls() {
  for (auto& [label, call] : pending_.calls) detect_late_call(window_, call);
}

void RepairCalls::detect_late_call(RepairWindow& window, Call& call) {
  const Duration age = window.runtime_.get_time() - call.start_time;
  if (!call.missed_deadline && age > kLateMargin && !window.latencies_.empty()) {
    const Duration max_latency = kLateFactor * window.get_median_latency() + kLateMargin;
    if (age > max_latency) call.missed_deadline = {call.start_time + max_latency};
  }
  if (call.missed_deadline)
    window.late_peers_.record_pending_request(call.node, *call.missed_deadline);
}

RepairCalls::Call RepairCalls::finish_call(RepairWindow& window, PendingCalls& pending,
                                           std::size_t label) {
  Call call = pending.calls.extract(label).mapped();
  --window.pending_call_counts_[to_integer(call.node)];
  detect_late_call(window, call);
  // A prompt reply ends no avoidance: a slow link is fast enough for a small one.
  if (call.missed_deadline)
    window.late_peers_.record_reply(call.node, *call.missed_deadline, window.runtime_.get_time());
  return call;
}

Task<> RepairCalls::await_abandoned_calls(RepairWindow& window, PendingCalls pending,
                                          std::uint64_t reply_bytes) {
  RepairWindow::Reservation reservation;
  while (!pending.calls.empty()) {
    reservation = window.charge_bytes(pending.calls.size() * reply_bytes);
    finish_call(window, pending, (co_await pending.replies.receive_reply(window.runtime_))->first);
  }
}

}  // namespace dodeca
