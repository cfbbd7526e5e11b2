#pragma once

// Temporary credentials. Nothing stores them: the token states the session, and the secret key is
// its HMAC under a secret of the key that requested it. A changed token thus has an unknown secret.

#include "map/cluster_map.h"
#include "s3/request/s3_error.h"

namespace dodeca::s3 {

inline constexpr std::size_t kMaxSessionPolicySize = 2048;

struct Session {
  std::string get_access_key_id() const { return fmt::format("ASIA{:016X}", id); }

  std::uint64_t id = 0;  // Random.
  std::string source_key_id;
  std::string role;  // In ClusterMap::identities.
  std::uint64_t role_id = 0;
  std::string name;
  WallTime expiry_time;
  std::string policy;  // May be empty.
};

std::string encode_session_token(const Session& session);
// The result is unverified until a signature with derive_session_secret has matched.
S3Result<Session> decode_session_token(std::string_view token, std::string_view access_key_id);
// Requires: `source_key` has a session_secret.
std::string derive_session_secret(std::string_view token, const AccessKey& source_key);

}  // namespace dodeca::s3
