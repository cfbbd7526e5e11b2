#pragma once

#include "cluster/write_flow_control.h"

namespace dodeca {

// Sends the requests of one write. After a fence, a request waits for the owner's replies to the
// earlier ones. The owner then confirms what they have stored, instead of storing it again.
class OrderedRequests {
 public:
  using Callback = std::function<void(Result<PutWriteResponse>)>;
  struct Call {
    void set_callback(Callback callback) && { requests.start_call(*this, std::move(callback)); }

    OrderedRequests& requests;
    const Holder& owner;
    const PutWriteRequest& request;
    WriteCharge charge;
    Duration timeout;
    Epoch start_epoch = 0;  // Of the owner's process, which answers no request of its predecessor.
  };

  explicit OrderedRequests(WriteFlowControl& flow) : flow_(&flow) {}

  // Returns whether a request has waited since the last call.
  bool take_wait_flag() { return std::exchange(has_waited_, false); }

 private:
  struct SlotState {
    NodeId node = kNoNode;
    Epoch changed_epoch = 0;
    int pending_count = 0;  // Of the requests under changed_epoch.
    // Gets the error of the last reply, unless that is a fence rejection.
    std::function<void(Status)> waiting_call;
  };
  using SlotStates = std::array<SlotState, kSlotCount>;

  void start_call(const Call& call, Callback callback);
  static void send_request(WriteFlowControl& flow, const std::shared_ptr<SlotStates>& states,
                           const Holder& owner, const PutWriteRequest& request, WriteCharge charge,
                           Duration timeout, Callback callback);

  WriteFlowControl* flow_;
  // Shared with the callbacks, which outlive the write.
  std::shared_ptr<SlotStates> states_ = std::make_shared<SlotStates>();
  bool has_waited_ = false;
};

}  // namespace dodeca
