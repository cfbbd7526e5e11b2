#pragma once

#include "node/storage_node.h"

namespace dodeca {

// Makes the next Store::open rebuild the unreadable index in `log_directory`, provided that the
// rest of the disk reads, and that each group of the node has enough other owners to verify it.
Task<Status> request_index_rebuild(Runtime& runtime, Directory& log_directory,
                                   const NodeOptions& options);
// Implements StoreOptions::confirm_redundancy. Succeeds if the identity files of `directories`
// read, and each group of the node has 10 other synced owners, of which 8 hold any saved write.
Task<Status> confirm_redundancy(Runtime& runtime, std::vector<Directory*> directories,
                                const NodeOptions& options);

}  // namespace dodeca
