#pragma once

#include <map>

#include "rpc/congestion_window.h"
#include "rpc/rpc.h"

namespace dodeca {

// Holds background calls until the CongestionWindow admits their peer. All calls that have gathered
// for the peer then share one write, so a slower network gets fewer packets per call.
class BackgroundCallQueue {
 public:
  struct Call {
    MethodId method{};
    BufferChain payload;
    Duration timeout{};
    ReplyCallback callback;
  };
  using CallStarter = std::function<void(Address, Call)>;

  BackgroundCallQueue(CongestionWindow& window, CallStarter start_call)
      : window_(window), start_call_(std::move(start_call)) {}

  void add_call(Address address, Call call);

 private:
  Task<> wait_and_send_batch(Address address);
  // Returns whether the first call to complete has got a reply.
  Task<bool> send_batch(Address address);

  CongestionWindow& window_;
  CallStarter start_call_;
  std::map<Address, std::vector<Call>> calls_by_address_;
  TaskScope batches_;
};

}  // namespace dodeca
