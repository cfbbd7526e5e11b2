#pragma once

#include "store/store.h"

namespace dodeca {

bool has_stored_writes(const Store& store);

// Records that the disk belongs to `node_name`. Fails if it holds the writes of another node, which
// this one would delete as shards in which it has no role. A repetition replaces a damaged record.
Task<Status> claim_disk(Directory& directory, Store& store, std::string node_name);
// Fails if `directory` was claimed by another node, with or without pieces.
Task<Status> check_disk_owner(Directory& directory, std::string node_name);

}  // namespace dodeca
