#pragma once

// Users and roles.

#include "common/result.h"
#include "map/cluster_map.h"

namespace dodeca {

// The names in ClusterMap::identities begin with one of these.
inline constexpr std::string_view kUserPrefix = "user/";
inline constexpr std::string_view kRolePrefix = "role/";

inline std::string make_user_identity(std::string_view user) {
  return fmt::format("{}{}", kUserPrefix, user);
}

using Limits = decltype(Identity::limits);

// The names in Limits. A bucket can have the first two.
inline constexpr const char* kSizeLimit = "max_size_bytes";
inline constexpr const char* kObjectLimit = "max_objects";
inline constexpr const char* kRequestRateLimit = "requests_per_second";
inline constexpr const char* kByteRateLimit = "bytes_per_second";

// Returns 0 if there is no such limit.
inline std::uint64_t get_limit(const Limits& limits, const char* name) {
  const auto entry = limits.find(name);
  return entry == limits.end() ? 0 : entry->second;
}

// Replaces an identity as a whole, unless it has changed since the caller read it. A delayed
// request therefore undoes no later one.
struct IdentityChange {
  std::string name;
  std::uint64_t id = 0;
  Epoch base_revision = 0;        // 0 for a new identity.
  std::optional<Identity> value;  // Absent to delete it. Only its policies and limits are used.
  std::vector<std::string> adopted_buckets;  // The user becomes their owner.
};

// Accepts the names of users, roles, policies and sessions that AWS accepts.
Status validate_identity_name(std::string_view parameter, std::string_view name);
// Returns the name of an identity that equals `name`, as IAM compares them.
std::optional<std::string> find_identity_ignoring_case(std::string_view name,
                                                       const ClusterMap& map);
// Returns kInvalidArgument if `change` would exceed a size limit in `map`, and kAlreadyExists if it
// would add a name that differs from another only in case.
Status check_identity_limits(const IdentityChange& change, const ClusterMap& map);
// Returns kFailedPrecondition if `user` has `max_key_count` keys.
Status check_user_key_count(std::string_view user, std::uint32_t max_key_count,
                            const ClusterMap& map);
// Succeeds if `change` has already taken effect. Returns kAlreadyExists if the identity differs
// from its base, and kFailedPrecondition for the deletion of a user that has a key.
Status apply_identity_change(const IdentityChange& change, WallTime time, ClusterMap& map);

}  // namespace dodeca
