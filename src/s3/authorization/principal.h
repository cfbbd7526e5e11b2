#pragma once

#include "map/cluster_map.h"
#include "s3/policy/policy.h"

namespace dodeca::s3 {

// Who sends a request.
struct Principal {
  bool is_anonymous() const { return name.empty(); }
  bool is_root() const { return name == kRootPrincipal; }
  bool has_rate() const { return requests_per_second > 0 || bytes_per_second > 0; }

  std::string name;  // As in PolicyRequest.
  KeyScope scope;    // No policy widens it.
  // Of a user or a role: the statements of all its policies.
  std::shared_ptr<const Policy> policy;
  // If set, it must also allow a request.
  std::shared_ptr<const Policy> session_policy;
  std::string user;  // The owner of the key, also in a session. Its limits apply.
  std::string session_name;
  std::uint64_t identity_id = 0;  // Of the user or the role.
  // Of `user`. 0 for no limit.
  std::uint64_t requests_per_second = 0;
  std::uint64_t bytes_per_second = 0;
};

}  // namespace dodeca::s3
