#pragma once

// Reads of objects whose bucket may be versioned. docs/versioning.md has the rules.

#include "object/read/quorum_read.h"
#include "protocol/version_protocol.h"

namespace dodeca {

// Like read_latest_version, but it takes the keys that ObjectClient describes.
Task<Result<ReadResult>> read_object(ReadContext& context, const ObjectKey& key, ByteRange range);

// Returns the latest version of the object `key`, which may be a delete marker.
Task<Result<std::optional<WriteRecord>>> read_latest_object_record(ReadContext& context,
                                                                   const GroupRoute& route,
                                                                   const ObjectKey& key);

struct CandidateRound {
  std::optional<VersionCandidate> candidate;  // Of the highest rank among the responses.
  bool is_unanimous = true;
};

// Asks 8 synced owners for the latest version of the object `key`. At some time during the call, no
// version of a higher rank than the result was visible, apart from `excluded_records`.
Task<Result<CandidateRound>> find_version_candidate(ReadContext& context, const GroupRoute& route,
                                                    const ObjectKey& key,
                                                    std::vector<WriteId> excluded_records = {});

}  // namespace dodeca
