#include "map/identity_change.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>

namespace dodeca {
namespace {

// Every process holds the whole map in memory.
constexpr std::size_t kMaxIdentityCount = 5000;
constexpr std::size_t kMaxIdentitySize = 20 << 10;
constexpr std::size_t kMaxTotalSize = 2 << 20;
constexpr std::size_t kMaxNameSize = 64;

std::size_t get_policy_size(const Identity& identity) {
  std::size_t size = identity.trust_policy.size();
  for (const auto& [name, text] : identity.policies) size += name.size() + text.size();
  return size;
}

Status delete_identity(const std::string& name, ClusterMap& map) {
  for (const auto& [id, key] : map.access_keys) {
    if (make_user_identity(key.user) != name) continue;
    return make_error(ErrorCode::kFailedPrecondition, "{} has access_key={}; revoke it first", name,
                      id);
  }
  for (auto& [bucket_name, bucket] : map.buckets) {
    if (make_user_identity(bucket.owner) == name) bucket.owner.clear();
  }
  map.identities.erase(name);
  return {};
}

}  // namespace

Status validate_identity_name(std::string_view parameter, std::string_view name) {
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("+=,.@_-").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_valid))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}=\"{}\" must have 1 to {} letters, digits or characters of +=,.@_-",
                    parameter, name, kMaxNameSize);
}

std::optional<std::string> find_identity_ignoring_case(std::string_view name,
                                                       const ClusterMap& map) {
  for (const auto& [other_name, identity] : map.identities) {
    if (boost::iequals(name, other_name)) return other_name;
  }
  return std::nullopt;
}

Status check_identity_limits(const IdentityChange& change, const ClusterMap& map) {
  if (!change.value) return {};
  if (!map.identities.contains(change.name)) {
    if (const auto name = find_identity_ignoring_case(change.name, map))
      return make_error(ErrorCode::kAlreadyExists, "{} differs from {} only in case", change.name,
                        *name);
  }
  if (map.identities.size() >= kMaxIdentityCount && !map.identities.contains(change.name)) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has max_count={} users and roles",
                      kMaxIdentityCount);
  }
  const std::size_t size = get_policy_size(*change.value);
  std::size_t total_size = size;
  std::size_t previous_size = 0;
  for (const auto& [name, identity] : map.identities)
    (name == change.name ? previous_size : total_size) += get_policy_size(identity);
  if (size <= previous_size || (size <= kMaxIdentitySize && total_size <= kMaxTotalSize)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the policies of {} would have size={}, which must be at most {}, and those of "
                    "all users and roles size={}, which must be at most {}",
                    change.name, size, kMaxIdentitySize, total_size, kMaxTotalSize);
}

Status check_user_key_count(std::string_view user, std::uint32_t max_key_count,
                            const ClusterMap& map) {
  const auto get_user = [](const auto& entry) { return std::string_view(entry.second.user); };
  if (std::ranges::count(map.access_keys, user, get_user) < max_key_count) return {};
  return make_error(ErrorCode::kFailedPrecondition, "user={} has max_key_count={} keys", user,
                    max_key_count);
}

Status apply_identity_change(const IdentityChange& change, WallTime time, ClusterMap& map) {
  const auto entry = map.identities.find(change.name);
  const bool exists = entry != map.identities.end();
  if (!exists && !change.value) return {};
  const Identity previous = exists ? entry->second : Identity{change.id, time};
  Identity next = change.value.value_or(Identity());
  next.id = change.id;
  next.creation_time = previous.creation_time;
  next.revision = previous.revision;
  const std::string user = change.name.substr(change.name.find('/') + 1);
  bool has_effect = !exists || !change.value || next != previous;
  for (const std::string& name : change.adopted_buckets) {
    if (!map.buckets.contains(name))
      return make_error(ErrorCode::kNotFound, "bucket={} does not exist", name);
    has_effect |= map.buckets[name].owner != user;
  }
  if (!has_effect) return {};
  if (previous.id != change.id || previous.revision != change.base_revision) {
    return make_error(ErrorCode::kAlreadyExists, "{} was changed concurrently; repeat the request",
                      change.name);
  }
  if (!change.value) return delete_identity(change.name, map);
  for (const std::string& name : change.adopted_buckets) map.buckets[name].owner = user;
  next.revision = map.epoch;
  map.identities[change.name] = std::move(next);
  return {};
}

}  // namespace dodeca
