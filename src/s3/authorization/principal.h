#pragma once

#include "map/cluster_map.h"
#include "s3/policy/policy.h"

namespace dodeca::s3 {

// Who sends a request.
struct Principal {
  bool is_anonymous() const { return name.empty(); }
  bool is_root() const { return name == kRootPrincipal; }

  std::string name;  // As in PolicyRequest.
  KeyScope scope;    // No policy widens it.
  // Of a user or a role: the statements of all its policies.
  std::shared_ptr<const Policy> policy;
  // If set, it must also allow a request.
  std::shared_ptr<const Policy> session_policy;
};

}  // namespace dodeca::s3
