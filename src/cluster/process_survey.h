#pragma once

// Asks the monitors and nodes what they support, before a change that all of them must follow.

#include "protocol/upgrade_protocol.h"
#include "rpc/rpc.h"

namespace dodeca {

using FeatureSupport = GetFeatureSupportRequest::Response;

// Returns the reply of the process that owns `server`.
FeatureSupport describe_feature_support(const RpcServer& server);

// Returns the name and the reply of each monitor, and of each node that is up or not out.
Task<std::vector<std::pair<std::string, Result<FeatureSupport>>>> survey_feature_support(
    RpcClient& client, const ClusterMap& map, GetFeatureSupportRequest request);

}  // namespace dodeca
