#pragma once

#include "rpc/rpc.h"

namespace dodeca {

// Carries calls of one RpcClient over connections that other clients use too. It is used on the
// thread of that client, and runs the callbacks there.
class CallRelay {
 public:
  virtual ~CallRelay() = default;

  // See RpcClient::start_call.
  virtual void start_call(Address address, MethodId method, BufferChain payload, Duration timeout,
                          ReplyCallback callback) = 0;
  // See RpcClient::get_unresponsive_duration. A silence of up to 20 ms may be reported as zero.
  virtual Duration get_unresponsive_duration(Address address) = 0;
};

}  // namespace dodeca
