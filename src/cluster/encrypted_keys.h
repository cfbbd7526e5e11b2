#pragma once

// Keeps the access keys on a node's disk and in a backup unreadable without the cluster secret.

#include "map/cluster_map.h"
#include "runtime/runtime.h"

namespace dodeca {

using AccessKeys = decltype(ClusterMap::access_keys);

// Returns a random nonce, the AES-256-GCM ciphertext and its tag.
std::string encrypt_access_keys(Runtime& runtime, const std::string& secret,
                                const AccessKeys& keys);
// Returns nothing for another secret or damaged input.
std::optional<AccessKeys> decrypt_access_keys(const std::string& secret, std::string_view input);

}  // namespace dodeca
