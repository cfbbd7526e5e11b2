#pragma once

#include <deque>
#include <set>

#include "cluster/group_route.h"
#include "cluster/owner_window.h"

namespace dodeca {

// Grows with the measured latency; see WriteFlowControl::scale_timeout.
inline constexpr Duration kMinWriteRequestTimeout = 15s;

// Slows the writes of one thread to the speed of the owners. A reply returns the credit of its
// request. A write waits for the owners that its quorum needs and for those that keep pace with
// their peers, and never for another one.
class WriteFlowControl {
 public:
  // Stands in for a PreparedCall, and charges it to the owner until its reply.
  template <class Request>
  struct [[nodiscard]] ChargedCall {
    template <class Callback>
    void set_callback(Callback callback) && {
      const TimePoint send_time = flow->runtime_.get_time();
      window->record_send(charge, send_time);
      std::move(call).set_callback(
          [flow = flow, window = window, charge = charge, send_time,
           callback = std::move(callback)](Result<typename Request::Response> reply) {
            flow->record_reply(*window, charge, send_time,
                               reply ? std::nullopt : std::optional(reply.error().code));
            callback(std::move(reply));
          });
    }

    WriteFlowControl* flow = nullptr;
    OwnerWindow* window = nullptr;
    WriteCharge charge;
    RpcClient::PreparedCall<Request> call;
  };

  WriteFlowControl(Runtime& runtime, RpcClient& client) : runtime_(runtime), client_(client) {}

  // `slots` are the counted slots that the write can complete. If has_credit returns false, the
  // writer awaits wait_for_credit, and then sends without another suspension.
  bool has_credit(const GroupRoute& route, SlotSet slots, WriteLane lane);
  Task<> wait_for_credit(const GroupRoute& route, SlotSet slots, WriteCharge charge);
  // Returns the slots that get a request only if the quorum needs them.
  SlotSet get_overflowing_slots(const GroupRoute& route, WriteLane lane);

  template <class Request>
  ChargedCall<Request> prepare_call(const Holder& owner, const Request& request, WriteCharge charge,
                                    Duration timeout) {
    return {this, &get_window(owner.node), charge,
            client_.prepare_call(owner.address, request, timeout)};
  }
  // Reports a round that began at `start_time` and has its quorum.
  void record_quorum(const GroupRoute& route, WriteCharge charge, TimePoint start_time);
  // Reports the slots to which such a round has sent no request.
  void record_omissions(const GroupRoute& route, SlotSet slots);

  // Returns `minimum`, or more while the rounds of this thread are slow.
  Duration scale_timeout(Duration minimum) const { return std::max(minimum, 4 * latencies_.round); }
  Duration get_stall_duration(NodeId node) {
    return get_window(node).get_stall_duration(runtime_.get_time());
  }
  std::vector<NodeId> list_slow_nodes() const;
  // Reports the nodes that the leader has found to be slow members.
  void confirm_slow_nodes(const std::vector<NodeId>& nodes);
  // The nodes that had no space for the last staged deletion that they have answered.
  std::set<NodeId>& get_nodes_refusing_deletions() { return nodes_refusing_deletions_; }

 private:
  // By slot. Null for an owner that the write does not wait for.
  using Windows = std::array<OwnerWindow*, kSlotCount>;
  struct Waiter : UnlinkingListHook {
    ~Waiter();

    Windows windows{};
    WriteCharge charge;
    TimePoint start_time;
    bool has_credit = false;  // It is reserved in `windows`.
    Notifier granted;
  };

  OwnerWindow& get_window(NodeId node);
  Windows get_windows(const GroupRoute& route, SlotSet slots);
  OwnerWindow* find_blocking_window(const Windows& windows, WriteLane lane, TimePoint now) const;
  void record_reply(OwnerWindow& window, WriteCharge charge, TimePoint send_time,
                    std::optional<ErrorCode> error_code);
  Task<> run_grants();
  void grant_credits(UnlinkingList<Waiter>& waiters);

  Runtime& runtime_;
  RpcClient& client_;
  std::deque<OwnerWindow> windows_;  // By node id.
  WriteLatencies latencies_;
  std::set<NodeId> nodes_refusing_deletions_;
  std::array<UnlinkingList<Waiter>, 2> waiters_;  // By lane, oldest first.
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace dodeca
