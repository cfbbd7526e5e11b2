#pragma once

#include "s3/policy/pattern.h"

namespace dodeca::s3 {

// Whether `pattern`, in lowercase, matches an action that a policy may name. Those include actions
// of S3 that no operation has, because common policies list them.
bool matches_known_action(const Pattern& pattern);

// Whether the decision on an action can depend on the tags or the ACL of the existing object.
bool is_object_dependent_action(std::string_view name);

// Returns the action that replaces `name` in a request for one version of an object.
std::string_view get_version_action(std::string_view name);

}  // namespace dodeca::s3
