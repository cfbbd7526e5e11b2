#pragma once

#include "s3/policy/policy.h"

namespace dodeca::s3 {

inline constexpr std::size_t kMaxPolicySize = 20 << 10;

enum class PolicyKind {
  kBucket,    // Names principals and resources.
  kIdentity,  // Of a user, a role or a session. Names no principal.
  kTrust,     // Names the principals that may assume a role, and no resource.
};

// Returns kInvalidArgument for anything that the evaluator would not honor, and for an element
// that cannot match. That includes a resource outside `bucket`, unless that is empty.
Result<Policy> parse_policy(std::string_view text, PolicyKind kind, std::string_view bucket = {});

}  // namespace dodeca::s3
