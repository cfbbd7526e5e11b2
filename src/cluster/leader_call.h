#pragma once

#include "protocol/monitor_protocol.h"
#include "rpc/rpc.h"

namespace dodeca {

// Like RpcClient::start_call, but returns kNotLeader if the monitor reports a history conflict with
// the caller_map of `probe`. The probe shares the connection of the request, so one process answers
// both, even if another one had the address a moment ago.
void start_leader_call(RpcClient& client, Address leader, const ProbeRequest& probe,
                       MethodId method, BufferChain payload, Duration timeout,
                       ReplyCallback callback);

}  // namespace dodeca
