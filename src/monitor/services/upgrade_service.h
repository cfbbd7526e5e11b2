#pragma once

#include "monitor/leader/leader_context.h"
#include "protocol/upgrade_protocol.h"

namespace dodeca {

// The leader's part of raising the feature version.
class UpgradeService {
 public:
  UpgradeService(LeaderContext& context, RpcClient& rpc_client)
      : context_(context), rpc_client_(rpc_client) {}

  Task<Result<ChangeResponse>> handle_request(RaiseFeatureVersionRequest request);

 private:
  // Sends `request` to the processes that must support the latest feature version.
  Task<std::optional<Refusal>> survey_processes(GetFeatureSupportRequest request);

  LeaderContext& context_;
  RpcClient& rpc_client_;
};

}  // namespace dodeca
