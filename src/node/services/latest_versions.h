#pragma once

// Finds the latest versions of a versioned bucket's objects in the local index. The functions make
// lookups, so they run in a step of the store.

#include "node/services/recent_removals.h"
#include "node/services/version_scan.h"
#include "protocol/version_protocol.h"

namespace dodeca {

// Returns FindLatestVersionResponse::candidate, with one seek of the index.
Result<std::optional<VersionCandidate>> find_local_candidate(
    Store& store, const FindLatestVersionRequest& request);

// An IndexScanner that visits each object with its latest version, as ListRequest describes. It
// visits the versions that it passes as saved tombstones, so that the visitor can bound the work.
Status scan_latest_versions(Store& store, const RecentRemovals& removals, BucketId bucket,
                            std::string_view first_name, const VersionVisitor& visitor);

}  // namespace dodeca
