#include "cluster/leader_call.h"

namespace dodeca {

void start_leader_call(RpcClient& client, Address leader, const ProbeRequest& probe,
                       MethodId method, BufferChain payload, Duration timeout,
                       ReplyCallback callback) {
  const Future<Status> history_status;
  auto probe_call = client.prepare_call(leader, probe, timeout);
  probe_call.reports_connection_loss = true;
  std::move(probe_call).set_callback([history_status](const Result<ProbeResponse>& reply) {
    history_status.set_value(reply.and_then([](const ProbeResponse& response) -> Status {
      if (response.history_conflict.empty()) return {};
      return Failure(Error{ErrorCode::kNotLeader, response.history_conflict});
    }));
  });
  client.start_call(
      leader, method, std::move(payload), timeout,
      [history_status, callback = std::move(callback)](Result<Buffer> reply) {
        history_status.set_callback([callback, reply = std::move(reply)](const Status& status) {
          callback(status ? reply : Failure(status.error()));
        });
      });
}

}  // namespace dodeca
