#pragma once

// The requests that raise the feature version. docs/wire-protocol.md explains the procedure.

#include "protocol/admin_protocol.h"

namespace dodeca {

// For the leader. Raises the feature version to the latest one of the leader's release. It is
// refused with "OUTDATED_PROCESSES" unless every monitor and every node that is not out confirms
// that it supports the version, and that no older client is using it. It is refused with
// "NO_FREE_SPACE" while a node lacks_free_space, and with "OLD_CHECKPOINTS" while a group
// has_unguarded_checkpoint.
struct RaiseFeatureVersionRequest {
  static constexpr MethodId kMethod = MethodId::kRaiseFeatureVersion;
  using Response = ChangeResponse;

  ChangeOrigin origin;
};

// Served by every monitor and node.
struct GetFeatureSupportRequest {
  static constexpr MethodId kMethod = MethodId::kGetFeatureSupport;
  struct Response {
    FeatureVersion max_version = 0;
    std::set<std::uint32_t> outdated_client_hosts;
    std::string secret_fingerprint;  // See compute_secret_fingerprint.
    bool lacks_free_space = false;   // The file system of a node's records has no room for them.
  };

  // A monitor first marks its directory, so that a release without this version refuses it.
  FeatureVersion directory_version = kFeatureVersion1;
};

}  // namespace dodeca
